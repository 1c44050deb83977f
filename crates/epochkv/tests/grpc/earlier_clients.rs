//! The calls of earlier releases that could let a request ID execute again, or split a transaction.

use epochkv_client::RefusalReason::Invalid;
use epochkv_client::proto::{self, admin_client::AdminClient, response::Outcome};
use epochkv_kv::{IdSelection, Operation, RemovalStep, RestoredRecord};
use futures::stream;

use super::{assert_refused, connect_channel, connect_stub};
use crate::common::{connect_client, create_client_command, start_cluster};

#[tokio::test]
async fn removal_backup_and_restore_of_earlier_command_lines_are_refused() {
    let cluster = start_cluster(1).await;
    let client = connect_client(&cluster, None).await;
    client.put("a", "1").with_request_id("booking").await.unwrap();
    let selection =
        IdSelection { keys: Default::default(), stamped_before_s: 0, created_before_s: 0 };
    let removal = Operation::Removal(Box::new(RemovalStep::RemoveRecords(selection)));
    assert_refused(client.write("a", removal).await, Invalid, "upgrade the command line");

    let mut admin = AdminClient::new(connect_channel(&cluster).await);
    let backup = proto::BackupRequest {
        range_id: 1,
        keeps_id_sets: false,
        knows_version_6: true,
        ..Default::default()
    };
    admin.backup(backup.clone()).await.unwrap();
    let arguments = ["request-id", "remove", "--all", "--older-than", "0s"];
    let output = create_client_command(&cluster).args(arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_refused(admin.backup(backup).await, Invalid, "would lack");

    let operation = Operation::Restore(Box::new(RestoredRecord::Key { value: None, version: 1 }));
    let restore = proto::RestoreRequest {
        key: "b".into(),
        request_id: "restore".into(),
        operation: postcard::to_stdvec(&operation).unwrap().into(),
        restores_id_sets: false,
    };
    let operation = Some(proto::request::Operation::Restore(restore));
    let batch = proto::RequestBatch {
        requests: vec![proto::Request { tag: 1, operation }],
        ..Default::default()
    };
    let responses = connect_stub(&cluster).await.execute(stream::iter([batch])).await.unwrap();
    let outcome =
        responses.into_inner().message().await.unwrap().unwrap().responses.remove(0).outcome;
    let Some(Outcome::Refused(refusal)) = outcome else { panic!("{outcome:?}") };
    assert!(refusal.message.contains("use the executable of the nodes' release"), "{refusal:?}");
    assert_eq!(client.get("b").await.unwrap().version, 0);
}

#[tokio::test]
async fn backup_of_an_earlier_command_line_is_refused_once_it_could_split_a_transaction() {
    let cluster = start_cluster(1).await;
    let mut admin = AdminClient::new(connect_channel(&cluster).await);
    let backup = proto::BackupRequest {
        range_id: 1,
        keeps_id_sets: true,
        knows_version_6: true,
        ..Default::default()
    };
    let client = connect_client(&cluster, None).await;
    client.put("a", "1").await.unwrap();
    admin.backup(backup.clone()).await.unwrap();
    client.transact().put("a", "2").put("b", "2").await.unwrap();
    assert_refused(admin.backup(backup).await, Invalid, "parts of transactions");
}

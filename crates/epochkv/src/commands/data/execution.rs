//! Sends one request that may have an effect, and reports its outcome.

use anyhow::Result;
use epochkv_client::{Error, Request};

use super::outcome::{create_json_outcome, describe_reply, format_request_id, get_exit_status};
use super::signal_report::{SignalReport, claim_stdout, install_signal_report};
use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;
use crate::output::{format_json, note_output_error, print_diagnostic, print_json};

/// The time within which a person can retry or resolve a write whose outcome is unknown.
const GENERATED_ID_LIFETIME_S: u32 = 3600;

/// Gives `request` a new ID if it needs one, once the client has the cluster's time.
pub(super) async fn run_request(
    mut request: Request,
    connection: &ConnectionOptions,
) -> Result<ExitStatus> {
    let started_at = std::time::Instant::now();
    let client = connection.connect_client().await.inspect_err(|error| {
        if let Some(error @ Error::Refused(_)) = error.downcast_ref()
            && connection.json
        {
            note_output_error(print_json(&create_json_outcome(&request, &Err(error.clone()))));
        }
    })?;
    if let Some(request_id) = request.find_request_id_mut().filter(|id| id.is_empty()) {
        *request_id = client.create_request_id(GENERATED_ID_LIFETIME_S);
    }
    if let Some(report) = create_signal_report(&request, connection.json) {
        install_signal_report(report);
    }
    // The reply, unlike the library's error for an expired or mismatched ID, has the key's version.
    let outcome = client.execute_after(request.clone(), started_at.elapsed()).await;
    claim_stdout();
    // The exit status of a write must be its outcome's. A read whose output is lost has failed.
    let check_output = |printed| match request.find_request_id() {
        Some(_) => {
            note_output_error(printed);
            Ok(())
        }
        None => printed,
    };
    if connection.json {
        check_output(print_json(&create_json_outcome(&request, &outcome)))?;
    }
    let reply = match outcome {
        Err(ref error @ Error::Unknown { ref request_id, .. }) => {
            return Err(ExitStatus::Unknown.into_error(describe_unknown(error, request_id)));
        }
        outcome => outcome?,
    };
    let status = get_exit_status(&reply);
    if !connection.json {
        let text = describe_reply(&request, &reply);
        match status {
            ExitStatus::Success => check_output(print_text(&text))?,
            _ => print_diagnostic(text),
        }
    }
    Ok(status)
}

/// Prints lines whose keys and values are escaped already.
fn print_text(text: &str) -> std::io::Result<()> {
    use std::io::Write;
    writeln!(std::io::stdout(), "{text}")
}

fn describe_unknown(error: &Error, request_id: &[u8]) -> String {
    format!("{error}; retry or resolve request ID {}", format_request_id(request_id))
}

fn create_signal_report(request: &Request, is_json: bool) -> Option<SignalReport> {
    let request_id = request.find_request_id()?;
    let error =
        Error::Unknown { request_id: request_id.clone(), message: "terminated by a signal".into() };
    let stderr = format!("error: {}\n", describe_unknown(&error, request_id));
    let stdout = match is_json {
        true => format_json(&create_json_outcome(request, &Err(error))) + "\n",
        false => String::new(),
    };
    Some(SignalReport { stdout, stderr })
}

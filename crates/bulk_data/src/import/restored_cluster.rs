//! Finds the interrupted import that a restored cluster has inherited from its source, whose ID the checkpoint has.

use bytes::Bytes;
use epochkv_client::Client;

use super::ImportOptions;
use super::checkpoint::{ForeignImport, ImportIdentity, list_foreign_imports};
use crate::backup::VERSION_MARGIN;
use crate::{Error, Result};

/// Returns the import into [`ImportOptions::restored_cluster_id`] that `identity` continues. Fails if a restored cluster may
/// have the writes of another one, which a new start would repeat. `read_first_key` returns a key that `client` may read.
pub(super) async fn find_inherited_import(
    client: &Client,
    options: &ImportOptions,
    identity: &ImportIdentity,
    read_first_key: impl FnOnce() -> Result<Option<Bytes>>,
) -> Result<Option<ForeignImport>> {
    let mut imports = list_foreign_imports(options, identity);
    if let Some(index) =
        imports.iter().position(|import| Some(import.cluster_id) == options.restored_cluster_id)
    {
        return Ok(Some(imports.swap_remove(index)));
    }
    let Some(ForeignImport { path, cluster_id, .. }) = imports.first() else { return Ok(None) };
    let Some(key) = read_first_key()? else { return Ok(None) };
    // Only a restore gives such a version, and it gives one to every key, also to an absent one.
    if client.get(key).await?.version < VERSION_MARGIN {
        return Ok(None);
    }
    Err(Error::Precondition(format!(
        "{} belongs to an interrupted import of these records into cluster {cluster_id}, and this cluster was restored from a backup; \
         if it replaces that cluster, pass --restored-from {cluster_id}; otherwise finish that import first, or delete the checkpoint",
        path.display()
    )))
}

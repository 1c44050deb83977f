//! A node's certificates and tokens together: their first load, and their reload at SIGHUP.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use super::{Authenticator, CredentialError, Tls};
use crate::config::ServerConfig;

/// The outcomes of the reloads since the start.
#[derive(Debug, Default)]
pub struct ReloadHistory {
    reload_count: AtomicU64,
    failure_count: AtomicU64,
    has_last_failed: AtomicBool,
}

impl ReloadHistory {
    /// Returns the count of all reloads.
    pub fn get_reload_count(&self) -> u64 {
        self.reload_count.load(Ordering::Relaxed)
    }

    /// Returns the count of reloads that refused a file.
    pub fn get_failure_count(&self) -> u64 {
        self.failure_count.load(Ordering::Relaxed)
    }

    /// Returns whether the latest reload refused a file, so that a restart would fail.
    pub fn has_last_failed(&self) -> bool {
        self.has_last_failed.load(Ordering::Relaxed)
    }
}

/// The credentials that a configuration names.
pub struct Credentials {
    /// `None` without a `[tls]` section.
    pub tls: Option<Tls>,
    /// Maps tokens to grants.
    pub authenticator: Authenticator,
    /// The outcomes of [`Self::reload`].
    pub reloads: Arc<ReloadHistory>,
    token_file: Option<PathBuf>,
}

impl Credentials {
    /// Reads and checks the files.
    pub fn load(config: &ServerConfig) -> Result<Self, CredentialError> {
        let tls = config.tls.as_ref().map(Tls::load).transpose()?;
        let authenticator = Authenticator::default();
        config.token_file.iter().try_for_each(|path| authenticator.load_file(path))?;
        Ok(Self {
            tls,
            authenticator,
            reloads: Arc::default(),
            token_file: config.token_file.clone(),
        })
    }

    /// Checks that no file is closed to the user who owns the data directory. [`Self::load`] as root cannot show that.
    pub fn check_owner_access(config: &ServerConfig) -> Result<(), CredentialError> {
        let Ok(directory) = config.data_directory.metadata() else { return Ok(()) };
        let tls_files = config.tls.iter().flat_map(|files| {
            [
                ("tls.ca_file", &files.ca_file),
                ("tls.certificate_file", &files.certificate_file),
                ("tls.key_file", &files.key_file),
            ]
        });
        let token_file = config.token_file.iter().map(|path| ("token_file", path));
        let user_id = directory.uid();
        for (field, path) in tls_files.chain(token_file).filter(|_| user_id != 0) {
            let file = path.metadata().map_err(|error| CredentialError::new(field, path, error))?;
            if file.uid() != user_id && file.mode() & 0o044 == 0 {
                let reason = format!(
                    "only user {} can read it, and user {user_id} owns data_directory",
                    file.uid()
                );
                return Err(CredentialError::new(field, path, reason));
            }
        }
        Ok(())
    }

    /// Reads the files again. One with an error keeps its previous content in effect.
    pub fn reload(&self) {
        let certificates = self.tls.as_ref().map(Tls::reload);
        let tokens = self.token_file.as_ref().map(|path| self.authenticator.load_file(path));
        let has_failed = [&certificates, &tokens].into_iter().flatten().any(Result::is_err);
        self.reloads.reload_count.fetch_add(1, Ordering::Relaxed);
        self.reloads.failure_count.fetch_add(has_failed.into(), Ordering::Relaxed);
        self.reloads.has_last_failed.store(has_failed, Ordering::Relaxed);
        for (name, result) in [("certificates", certificates), ("tokens", tokens)] {
            match result {
                Some(Ok(())) => tracing::info!("reloaded the {name}"),
                Some(Err(error)) => tracing::error!(%error, "keeping the previous {name}"),
                None => {}
            }
        }
    }
}

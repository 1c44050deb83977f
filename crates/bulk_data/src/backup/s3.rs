//! Access to S3-compatible storage, with the endpoint and the credentials of the `AWS_*` environment variables.
//!
//! Every object is written by one request, so it is either complete or absent.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path as ObjectPath;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};

use super::location::FileSizes;
use super::s3_retries::{RetryPolicy, iter_causes};
use crate::{Error, Result};

const SCHEME: &str = "s3://";
/// The default of `AWS_TIMEOUT`, which bounds the transfer of one file of about `max_range_bytes`.
const REQUEST_TIMEOUT: &str = "5m";
/// How long after its start the library repeats a request. [`RetryPolicy`] then repeats the whole operation.
const LIBRARY_RETRY_TIMEOUT: Duration = Duration::from_secs(20);

/// A bucket and a path in it, which names an object or the objects below it.
#[derive(Clone)]
pub struct S3Prefix {
    store: AmazonS3,
    retries: Arc<RetryPolicy>,
    bucket: String,
    path: ObjectPath,
}

impl fmt::Display for S3Prefix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{SCHEME}{}/{}", self.bucket, self.path)
    }
}

/// It omits the store, which has the credentials.
impl fmt::Debug for S3Prefix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Returns the client of `bucket`. Without explicit credentials the library would ask the machine's metadata service.
fn create_store(bucket: &str) -> Result<AmazonS3, String> {
    if bucket.is_empty() || !bucket.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c))
    {
        return Err(format!("{bucket:?} is no bucket name; expected s3://BUCKET/PREFIX"));
    }
    let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
    let find_value = |key| builder.get_config_value(&key).filter(|value| !value.is_empty());
    if find_value(AmazonS3ConfigKey::AccessKeyId).is_none()
        || find_value(AmazonS3ConfigKey::SecretAccessKey).is_none()
    {
        return Err("s3:// URLs need AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY".into());
    }
    let endpoint =
        find_value(AmazonS3ConfigKey::S3Endpoint).or(find_value(AmazonS3ConfigKey::Endpoint));
    let scheme = endpoint.as_ref().map(|endpoint| {
        let url = reqwest::Url::parse(endpoint).ok();
        let scheme = url.map(|url| url.scheme().to_owned());
        scheme.filter(|scheme| scheme == "http" || scheme == "https").ok_or_else(|| {
            format!("AWS_ENDPOINT_URL is {endpoint:?}; expected an https:// or http:// URL")
        })
    });
    let is_http = scheme.transpose()?.is_some_and(|scheme| scheme == "http");
    if std::env::var_os("AWS_TIMEOUT").is_none() {
        let key = AmazonS3ConfigKey::Client(ClientConfigKey::Timeout);
        builder = builder.with_config(key, REQUEST_TIMEOUT);
    }
    // rustls deprecates the ring provider only because it has no post-quantum key exchange.
    #[allow(deprecated)]
    let provider = rustls::crypto::ring::default_provider();
    // The error means that a provider is installed already.
    _ = provider.install_default();
    let retry = RetryConfig { retry_timeout: LIBRARY_RETRY_TIMEOUT, ..Default::default() };
    builder.with_allow_http(is_http).with_retry(retry).build().map_err(|error| error.to_string())
}

impl S3Prefix {
    /// Returns whether `text` has the scheme `s3://`.
    pub fn is_url(text: &str) -> bool {
        text.starts_with(SCHEME)
    }

    /// Parses `s3://BUCKET/PREFIX`, and reads the environment. It sends no request.
    pub fn from_url(url: &str) -> Result<Self> {
        let create_error = |message| Error::InvalidBackup { path: url.into(), message };
        let text = url.strip_prefix(SCHEME).unwrap_or_default();
        let (bucket, path) = text.split_once('/').unwrap_or((text, ""));
        let path = ObjectPath::parse(path).map_err(|error| create_error(error.to_string()))?;
        let store = create_store(bucket).map_err(create_error)?;
        Ok(Self { store, retries: Arc::default(), bucket: bucket.into(), path })
    }

    pub(super) fn has_bucket_of(&self, other: &Self) -> bool {
        self.bucket == other.bucket
    }

    /// Returns the path, with the bucket as its root.
    pub(super) fn get_path(&self) -> PathBuf {
        Path::new("/").join(self.path.as_ref())
    }

    /// Returns the prefix with `path` in the same bucket. It is the inverse of [`Self::get_path`].
    pub(super) fn replace_path(&self, path: &Path) -> Self {
        let text = path.to_string_lossy();
        let path = ObjectPath::parse(&text).unwrap_or_else(|_| ObjectPath::from(&*text));
        Self { path, ..self.clone() }
    }

    fn convert_error(&self, action: &str, error: object_store::Error) -> io::Error {
        let (message, root_cause) =
            (error.to_string(), iter_causes(&error).last().map(ToString::to_string));
        let root_cause = root_cause.filter(|cause| !message.contains(cause));
        let suffix = root_cause.map(|cause| format!(": {cause}")).unwrap_or_default();
        io::Error::other(format!("cannot {action} {self}: {message}{suffix}"))
    }

    /// Runs the idempotent `operation` with retries. Its error names `action`.
    async fn run_operation<T, F>(&self, action: &str, operation: impl Fn() -> F) -> io::Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        self.retries
            .run_operation(operation)
            .await
            .map_err(|error| self.convert_error(action, error))
    }

    async fn fetch_content(&self) -> object_store::Result<Option<Bytes>> {
        match async { self.store.get(&self.path).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    pub(super) async fn read_object(&self) -> io::Result<Option<Bytes>> {
        self.run_operation("read", || self.fetch_content()).await
    }

    pub(super) async fn write_object(&self, content: Bytes) -> io::Result<()> {
        self.run_operation("write", || self.store.put(&self.path, content.clone().into()))
            .await
            .map(drop)
    }

    /// Creates an object, or returns false if another caller has. Its random content identifies the object of an earlier
    /// attempt whose reply was lost.
    pub(super) async fn create_new_object(&self) -> io::Result<bool> {
        let content = Bytes::from(format!("{:032x}\n", rand::random::<u128>()));
        let create_object = || async {
            match self
                .store
                .put_opts(&self.path, content.clone().into(), PutMode::Create.into())
                .await
            {
                Err(error @ object_store::Error::AlreadyExists { .. }) => {
                    self.fetch_content().await?.map(|stored| stored == content).ok_or(error)
                }
                result => result.map(|_| true),
            }
        };
        self.run_operation("write", create_object).await
    }

    pub(super) async fn remove_object(&self) -> io::Result<()> {
        self.run_operation("remove", || self.store.delete(&self.path)).await
    }

    /// Removes the objects below the path whose relative path `is_selected`.
    pub(super) async fn remove_objects(
        &self,
        is_selected: impl Fn(&str) -> bool,
    ) -> io::Result<()> {
        let names = self.list_objects().await?.into_keys().filter(|name| is_selected(name));
        let paths =
            Vec::from_iter(names.map(|name| self.replace_path(&self.get_path().join(name)).path));
        let remove_objects = || {
            let paths = stream::iter(paths.clone()).map(Ok).boxed();
            self.store.delete_stream(paths).try_for_each(async |_| Ok(()))
        };
        self.run_operation("remove", remove_objects).await
    }

    /// Returns every object below the path, without the object `PATH/` by which some tools create a directory.
    pub(super) async fn list_objects(&self) -> io::Result<FileSizes> {
        let list_sizes = || {
            let objects = self.store.list(Some(&self.path));
            objects
                .map_ok(|object| (self.remove_own_path(&object.location), object.size))
                .try_collect()
        };
        let mut sizes: FileSizes = self.run_operation("list", list_sizes).await?;
        sizes.remove("");
        Ok(sizes)
    }

    /// Returns the next segments of the objects' paths that have further segments.
    pub(super) async fn list_prefixes(&self) -> io::Result<Vec<String>> {
        let listing =
            self.run_operation("list", || self.store.list_with_delimiter(Some(&self.path))).await?;
        Ok(listing.common_prefixes.iter().map(|path| self.remove_own_path(path)).collect())
    }

    fn remove_own_path(&self, path: &ObjectPath) -> String {
        let rest = path.as_ref().strip_prefix(self.path.as_ref()).unwrap_or_default();
        rest.trim_start_matches('/').into()
    }
}

//! Reaching S3, for backups and for `load`.

use std::env;

use anyhow::{Result, ensure};
use object_store::aws::AmazonS3Builder;
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};

use crate::timings::{RETRY_STORE_FOR, STORE_TIMEOUT};

/// Without one of these, the library would ask a cloud's metadata address that nobody has named.
const SOURCES_OF_CREDENTIALS: [&str; 5] = [
    "AWS_ACCESS_KEY_ID",
    "AWS_WEB_IDENTITY_TOKEN_FILE AWS_ROLE_ARN",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
    "AWS_METADATA_ENDPOINT",
];

/// Whether the environment says where credentials come from.
pub fn has_credentials() -> bool {
    SOURCES_OF_CREDENTIALS.iter().any(|names| names.split(' ').all(|name| env::var(name).is_ok()))
}

/// The bucket of this name, at the endpoint that the environment gives.
pub fn bucket(name: &str) -> Result<impl ObjectStore + use<>> {
    ensure!(
        has_credentials(),
        "this node has no credentials for S3; start every node with AWS_ACCESS_KEY_ID and \
         AWS_SECRET_ACCESS_KEY, or see docs/backups.md for the other ways"
    );
    #[allow(deprecated, reason = "it lacks post-quantum ciphers, but builds in seconds")]
    rustls::crypto::ring::default_provider().install_default().ok();
    let client = object_store::aws::AmazonS3ConfigKey::Client;
    let builder = AmazonS3Builder::from_env()
        .with_bucket_name(name)
        // Only an endpoint that the operator has given as `http://` is reached in that way.
        .with_allow_http(true)
        .with_config(client(ClientConfigKey::Timeout), format!("{}s", STORE_TIMEOUT.as_secs()))
        .with_retry(RetryConfig { retry_timeout: RETRY_STORE_FOR, ..RetryConfig::default() });
    Ok(builder.build()?)
}

/// S3's reply to a request that it refuses may repeat the request's key and token. This keeps its code.
pub fn without_reply(error: &str) -> String {
    let code = error.split_once("<Code>").and_then(|(_, rest)| rest.split_once('<'));
    let before = error.split(['<', '\n']).next().unwrap_or_default();
    before.chars().chain(code.map_or("", |(code, _)| code).chars()).take(600).collect()
}

//! Where backups go, as it is written in `cluster.toml`, in requests and on the command line.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use url::Url;

/// `file:///FOLDER` or `s3://BUCKET/PREFIX`. It never holds credentials, since it is logged and stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct StoreUrl(Url);

impl StoreUrl {
    /// The folder, if it is one.
    pub(crate) fn folder(&self) -> Option<PathBuf> {
        self.0.to_file_path().ok().filter(|_| self.0.scheme() == "file")
    }

    pub(crate) fn bucket(&self) -> &str {
        self.0.host_str().unwrap_or_default()
    }

    /// With any `%` escapes.
    pub(crate) fn path(&self) -> &str {
        self.0.path()
    }
}

impl FromStr for StoreUrl {
    type Err = String;

    /// No message repeats the text, which may hold a secret.
    fn from_str(text: &str) -> Result<StoreUrl, String> {
        const FORMS: &str = "a store is `file:///ABSOLUTE/FOLDER` or `s3://BUCKET/PREFIX`";
        let url = Url::parse(text.trim_end_matches('/')).map_err(|_| FORMS)?;
        if url.authority().contains('@') || url.query().is_some() || url.fragment().is_some() {
            return Err(format!(
                "{FORMS}, with no credentials, `?` or `#`; give the nodes their credentials and \
                 options in AWS_… environment variables"
            ));
        }
        match (url.scheme(), url.host_str(), url.port()) {
            ("file", None, _) if text.starts_with("file://") && url.path() != "/" => {
                Ok(StoreUrl(url))
            }
            ("s3", Some(_), None) => Ok(StoreUrl(url)),
            _ => Err(FORMS.into()),
        }
    }
}

impl fmt::Display for StoreUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_is_a_folder_or_a_bucket_and_no_refusal_repeats_a_secret() {
        let folder: StoreUrl = "file:///my backups/".parse().unwrap();
        assert_eq!(folder.folder(), Some("/my backups".into()));
        assert_eq!(folder.to_string().parse(), Ok(folder));
        assert_eq!("s3://bucket".parse::<StoreUrl>().unwrap().bucket(), "bucket");
        for text in
            ["", "/a", "file:a", "file://a/b", "file:///", "s3://", "s3://a:1", "http://a/b"]
        {
            assert!(text.parse::<StoreUrl>().is_err(), "{text}");
        }
        for text in ["s3://key:hunter2@bucket", "s3://key:hunter2/x@bucket", "s3://a?key=hunter2"] {
            assert!(!text.parse::<StoreUrl>().unwrap_err().contains("hunter2"));
        }
    }
}

//! Reads Debezium's settings from Kafka Connect, since a topic looks sound whatever they are.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use reqwest::{Url, redirect};
use tokio::time::sleep;

use crate::registry::trusted;
use crate::timings::{CHECK_SETTINGS_EVERY, FIRST_SILENCE};

/// It has the database's password, so no value of it is ever printed.
type Config = BTreeMap<String, String>;

pub struct Settings<'a> {
    http: reqwest::Client,
    /// One for each of Debezium's connectors that writes to the topic.
    urls: &'a [Url],
    is_keyed: bool,
}

/// The value of `--kafka-connect`, as the URL of that connector's settings.
pub fn url_of(text: &str) -> Result<Url> {
    let url = Url::parse(&format!("{}/config", text.trim_end_matches('/'))).ok();
    url.filter(|it| it.scheme().starts_with("http") && it.password().is_none())
        .filter(|it| {
            it.path().contains("/connectors/") && !it.path().ends_with("/connectors/config")
        })
        .context("write it like http://HOST:8083/connectors/NAME, with no password")
}

impl<'a> Settings<'a> {
    /// Fails unless they can be read, and are right.
    pub async fn check(urls: &'a [Url], is_keyed: bool) -> Result<Self> {
        let http =
            reqwest::Client::builder().timeout(FIRST_SILENCE).redirect(redirect::Policy::none());
        let has_tls = urls.iter().any(|it| it.scheme() == "https");
        let trusted = if has_tls { trusted(None)? } else { Vec::new() };
        let http =
            trusted.into_iter().fold(http, |http, it| http.add_root_certificate(it)).build()?;
        let settings = Self { http, urls, is_keyed };
        for url in urls {
            judge(&settings.read(url).await?, is_keyed).with_context(|| url.to_string())?;
        }
        Ok(settings)
    }

    /// Fails once they are wrong. While Kafka Connect is down, Debezium writes nothing.
    pub async fn watch(self) -> Result<()> {
        while !self.urls.is_empty() {
            sleep(CHECK_SETTINGS_EVERY).await;
            for url in self.urls {
                match self.read(url).await {
                    Ok(config) => judge(&config, self.is_keyed).with_context(|| url.to_string())?,
                    Err(why) => eprintln!("warning: {why:#}"),
                }
            }
        }
        Ok(())
    }

    async fn read(&self, url: &Url) -> Result<Config> {
        let reply =
            async { self.http.get(url.clone()).send().await?.error_for_status()?.bytes().await };
        let body = reply.await.context("cannot read Debezium's settings")?;
        serde_json::from_slice(&body)
            .ok()
            .with_context(|| format!("{url} has no connector's settings"))
    }
}

fn judge(config: &Config, is_keyed: bool) -> Result<()> {
    let get = |name: &str| config.get(name).map(|it| it.trim().to_lowercase());
    let class = get("connector.class").unwrap_or_default();
    ensure!(class.contains("debezium") || !class.contains('.'), "that connector is not Debezium's");
    let skipped = get("skipped.operations").unwrap_or("t".into());
    let is_harmless = |it: &str| match it.trim() {
        "none" => true,
        // These write no truncation in any case.
        "t" => class.contains("sqlserver") || class.contains("db2"),
        // An outbox's rows are deleted once they are written.
        "d" => !is_keyed,
        _ => false,
    };
    let keeps_nulls = get("value.converter.replace.null.with.default").as_deref() == Some("false")
        || get("value.converter.ignore.default.for.nullables").as_deref() == Some("true");
    let wanted = if !skipped.split(',').all(is_harmless) {
        "skipped.operations=none"
    } else if !keeps_nulls || get("value.converter").is_none() {
        "its own value.converter, with value.converter.replace.null.with.default=false, or for Avro value.converter.ignore.default.for.nullables=true"
    } else if !is_keyed && get("snapshot.max.threads").is_some_and(|it| it != "1") {
        "snapshot.max.threads=1"
    } else {
        return Ok(());
    };
    let repair = if is_keyed {
        "have it take a whole snapshot, which repairs the links"
    } else {
        "feed a new cluster from a new topic, if it has done harm"
    };
    bail!("Debezium needs {wanted}; set that, and {repair}")
}

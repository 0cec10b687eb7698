//! Reads Debezium's settings, from Kafka Connect or from its file, since a topic looks sound whatever they are.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use regex_lite::Regex;
use reqwest::{Url, redirect};
use serde_json::Value;
use tokio::time::sleep;

use crate::broker::properties_in;
use crate::registry::trusted;
use crate::timings::{CHECK_SETTINGS_EVERY, FIRST_SILENCE};

/// It has the database's password, so no value of it is ever printed, but a transform's name.
type Config = BTreeMap<String, String>;

/// What Debezium Server's file calls the settings of a connector, of its converter and of its transforms.
const OF_SERVER: [(&str, &str); 4] = [
    ("debezium.source.", ""),
    ("debezium.format.value", "value.converter"),
    ("debezium.transforms", "transforms"),
    ("debezium.predicates", "predicates"),
];
/// The transforms that copy a row, and by default put its columns' defaults in place of its nulls.
const FILLING_IN: [&str; 9] = [
    "ExtractNewRecordState",
    "Cast$Value",
    "ExtractField$Value",
    "HeaderFrom$Value",
    "InsertField$Value",
    "MaskField$Value",
    "ReplaceField$Value",
    "SetSchemaMetadata$Value",
    "TimestampConverter$Value",
];

// One for each of Debezium's connectors that writes to the topic.
#[derive(clap::Args)]
pub struct Places {
    /// Debezium's connector, such as `http://HOST:8083/connectors/NAME`. Stop whenever its settings are wrong
    #[arg(long, value_name = "URL", value_parser = url_of, requires = "debezium_set_up")]
    kafka_connect: Vec<Url>,
    /// In place of that, the file that Debezium is set up from: properties, or JSON if its name ends in `.json`
    #[arg(long, value_name = "FILE", requires = "debezium_set_up")]
    debezium_settings: Vec<PathBuf>,
}

pub struct Settings<'a> {
    http: reqwest::Client,
    places: &'a Places,
    is_keyed: bool,
    /// The topics of Debezium's notifications, if the rows are keyed.
    pub notified_in: Vec<String>,
    /// The tables whose snapshots have a query of their own, if the rows are keyed.
    pub filtered: Vec<String>,
}

/// The value of `--kafka-connect`, as the URL of that connector's settings.
fn url_of(text: &str) -> Result<Url> {
    let url = Url::parse(&format!("{}/config", text.trim_end_matches('/'))).ok();
    url.filter(|it| it.scheme().starts_with("http") && it.password().is_none())
        .filter(|it| {
            it.path().contains("/connectors/") && !it.path().ends_with("/connectors/config")
        })
        .context("write it like http://HOST:8083/connectors/NAME, with no password")
}

impl<'a> Settings<'a> {
    /// Fails unless they can be read, and are right.
    pub async fn check(places: &'a Places, is_keyed: bool) -> Result<Self> {
        let urls = &places.kafka_connect;
        ensure!(
            urls.len() + places.debezium_settings.len() > 0,
            "Debezium's default settings keep a truncated table's links, and join strangers, so the connector must see them; give --kafka-connect http://HOST:8083/connectors/NAME, or if that cannot be asked, --debezium-settings with the file that Debezium is set up from (see docs/kafka.md)"
        );
        let http =
            reqwest::Client::builder().timeout(FIRST_SILENCE).redirect(redirect::Policy::none());
        let has_tls = urls.iter().any(|it| it.scheme() == "https");
        let trusted = if has_tls { trusted(None)? } else { Vec::new() };
        let http =
            trusted.into_iter().fold(http, |http, it| http.add_root_certificate(it)).build()?;
        let mut settings =
            Self { http, places, is_keyed, notified_in: Vec::new(), filtered: Vec::new() };
        for (place, config) in settings.read_all().await {
            let config = config?;
            let topic = judge(&config, is_keyed).context(place)?;
            settings.filtered.extend(filtered(&config).filter(|_| is_keyed));
            settings.notified_in.extend(topic.filter(|it| !settings.notified_in.contains(it)));
        }
        Ok(settings)
    }

    /// Fails once they are wrong. While Kafka Connect is down, Debezium writes nothing.
    pub async fn watch(self) -> Result<()> {
        loop {
            sleep(CHECK_SETTINGS_EVERY).await;
            for (place, config) in self.read_all().await {
                match config {
                    Ok(config) => {
                        let topic = judge(&config, self.is_keyed).context(place)?;
                        ensure!(
                            topic.is_none_or(|it| self.notified_in.contains(&it))
                                && filtered(&config)
                                    .all(|it| !self.is_keyed || self.filtered.contains(&it)),
                            "Debezium's notification.sink.topic.name or snapshot.select.statement.overrides has changed; start this again"
                        );
                    }
                    Err(why) => eprintln!("warning: {why:#}"),
                }
            }
        }
    }

    /// Each with the name of its place.
    async fn read_all(&self) -> Vec<(String, Result<Config>)> {
        let mut all = Vec::new();
        for url in &self.places.kafka_connect {
            all.push((url.to_string(), self.ask(url).await));
        }
        for file in &self.places.debezium_settings {
            let place = file.display().to_string();
            let why = format!("cannot read Debezium's settings from {place}");
            all.push((place, read_file(file).context(why)));
        }
        all
    }

    async fn ask(&self, url: &Url) -> Result<Config> {
        let reply =
            async { self.http.get(url.clone()).send().await?.error_for_status()?.bytes().await };
        let body = reply.await.context("cannot read Debezium's settings")?;
        of_json(&body).with_context(|| format!("{url} has no connector's settings"))
    }
}

fn read_file(file: &Path) -> Result<Config> {
    let text = std::fs::read(file)?;
    let config = match file.extension().is_some_and(|it| it == "json") {
        true => of_json(&text).context("it is not a JSON object")?,
        false => of_properties(&text)?,
    };
    // An editor may have emptied it for a moment.
    ensure!(config.contains_key("connector.class"), "it has no `connector.class`");
    Ok(config)
}

/// As Kafka Connect gives or takes them, alone or under `config`.
fn of_json(text: &[u8]) -> Option<Config> {
    let whole: Value = serde_json::from_slice(text).ok()?;
    let text_of = |it: &Value| it.as_str().map_or_else(|| it.to_string(), str::to_owned);
    let fields = whole.get("config").unwrap_or(&whole).as_object()?;
    Some(fields.iter().map(|(name, value)| (name.clone(), text_of(value))).collect())
}

fn of_properties(text: &[u8]) -> Result<Config> {
    let renamed = |name: String| {
        let own = |&(theirs, ours)| Some(format!("{ours}{}", name.strip_prefix(theirs)?));
        OF_SERVER.iter().find_map(own).unwrap_or(name)
    };
    properties_in(text).map(|it| it.map(|(_, name, value)| (renamed(name), value))).collect()
}

/// Gives the topic of the notifications, if the rows need those.
fn judge(config: &Config, is_keyed: bool) -> Result<Option<String>> {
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
    let converter = get("value.converter").unwrap_or_default();
    let keeps_nulls = !converter.contains("avro")
        && get("value.converter.replace.null.with.default").as_deref() == Some("false")
        || !(converter == "json" || converter.ends_with(".jsonconverter"))
            && get("value.converter.ignore.default.for.nullables").as_deref() == Some("true");
    let has_sink = get("notification.enabled.channels")
        .is_some_and(|it| it.split(',').any(|it| it.trim() == "sink"));
    let notified_in = config.get("notification.sink.topic.name").filter(|_| has_sink && is_keyed);
    let mut of_nulls = transforms(config).filter_map(|name| {
        let class = config.get(&format!("transforms.{name}.type"))?.trim().rsplit('.').next()?;
        FILLING_IN.contains(&class).then(|| format!("transforms.{name}.replace.null.with.default"))
    });
    let filling = of_nulls.find(|it| get(it).as_deref() != Some("false")).map(|it| it + "=false");
    let wanted = if !skipped.split(',').all(is_harmless) {
        "skipped.operations=none"
    } else if !keeps_nulls || converter.is_empty() {
        "its own value.converter, with value.converter.replace.null.with.default=false, or for Avro value.converter.ignore.default.for.nullables=true"
    } else if let Some(setting) = &filling {
        setting
    } else if !is_keyed && get("snapshot.max.threads").is_some_and(|it| it != "1") {
        "snapshot.max.threads=1"
    } else {
        ensure!(
            notified_in.is_some() || !is_keyed,
            "Debezium needs notification.enabled.channels=sink and a notification.sink.topic.name, since nothing else shows that a snapshot is whole, or has found the table empty"
        );
        let topic = notified_in.map(|it| it.trim());
        if let Some(name) =
            transforms(config).find(|name| topic.is_some_and(|it| reroutes(config, name, it)))
        {
            bail!(
                "the transform `{name}` would send Debezium's notifications to another topic; give a notification.sink.topic.name that it does not match, or give it a TopicNameMatches predicate that leaves that out"
            );
        }
        return Ok(topic.map(str::to_owned));
    };
    let repair = if is_keyed {
        "have it take a whole snapshot, which repairs the links"
    } else {
        "feed a new cluster from a new topic, if it has done harm"
    };
    bail!("Debezium needs {wanted}; set that, and {repair}")
}

/// The tables whose snapshots have a query of their own, as their events name them.
fn filtered(config: &Config) -> impl Iterator<Item = String> {
    let prefix = config.get("topic.prefix").map_or("", |it| it.trim());
    let tables = config.get("snapshot.select.statement.overrides").into_iter();
    tables
        .flat_map(|it| it.split(','))
        .map(move |it| format!("{prefix}.{}", it.trim().replace('"', "")))
}

/// Their names.
fn transforms(config: &Config) -> impl Iterator<Item = &str> {
    config.get("transforms").into_iter().flat_map(|it| it.split(',')).map(str::trim)
}

/// Whether the transform of this `name` is a router that may rename a `topic`.
fn reroutes(config: &Config, name: &str, topic: &str) -> bool {
    let own = |setting| config.get(&format!("transforms.{name}.{setting}")).map(|it| it.trim());
    let matches =
        |pattern: &str| Some(Regex::new(&format!("^(?:{pattern})$")).ok()?.is_match(topic));
    let pattern = own("predicate").and_then(|it| config.get(&format!("predicates.{it}.pattern")));
    let is_negated = own("negate").is_some_and(|it| it.eq_ignore_ascii_case("true"));
    own("regex").or(own("topic.regex")).and_then(matches) == Some(true)
        && pattern.and_then(|it| matches(it.trim())) != Some(is_negated)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict(more: &str) -> String {
        let right = "connector.class=io.debezium.A\nskipped.operations=none\nnotification.enabled.channels=sink\nnotification.sink.topic.name=a.b.notes";
        let config = of_properties(format!("{right}\n{}", more.replace(' ', "\n")).as_bytes());
        judge(&config.unwrap(), true).map_or_else(|it| it.to_string(), Option::unwrap)
    }

    const JSON: &str =
        "value.converter=a.JsonConverter value.converter.replace.null.with.default=false";

    #[test]
    fn each_converter_needs_its_own_setting_for_nulls() {
        let avro =
            "value.converter=a.AvroConverter value.converter.ignore.default.for.nullables=true";
        assert_eq!([JSON, avro].map(verdict), ["a.b.notes"; 2]);
        for wrong in [JSON.replace("Json", "Avro"), avro.replace("Avro", "Json")] {
            assert!(verdict(&wrong).contains("its own value.converter"));
        }
    }

    #[test]
    fn no_router_may_rename_the_topic_of_the_notifications() {
        for (router, renames) in [
            ("regex=.*links", false),
            ("regex=([^.]+)[.]([^.]+)[.]([^.]+)", true),
            ("topic.regex=(.*)", true),
            ("regex=(.*) transforms.r.predicate=p predicates.p.pattern=shop.*", false),
            ("regex=(.*) transforms.r.predicate=p predicates.p.pattern=a.*", true),
            (
                "regex=(.*) transforms.r.predicate=p predicates.p.pattern=a.* transforms.r.negate=true",
                false,
            ),
        ] {
            let said = verdict(&format!("{JSON} transforms=r transforms.r.{router}"));
            assert_eq!(said.contains("another topic"), renames, "{router}");
        }
    }
}

//! The user's settings for Kafka's clients, from a properties file such as Kafka's own tools take.
//!
//! The file holds passwords, so no error quotes a value, or a line that is not understood.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use java_properties::{LineContent, PropertiesIter};
use rdkafka::config::{FromClientConfigAndContext, RDKafkaLogLevel};
use rdkafka::error::KafkaError;
use rdkafka::types::RDKafkaConfRes;
use rdkafka::{ClientConfig, ClientContext};
use regex_lite::Regex;

const BROKERS: &str = "bootstrap.servers";
const DEFAULTS: [(&str, &str); 3] = [
    ("client.id", "tidewater"),
    // A reply is decompressed whole, which can make it a thousand times larger.
    ("max.partition.fetch.bytes", "65536"),
    ("reconnect.backoff.max.ms", "1000"),
];
/// Java's names for what librdkafka calls otherwise.
const RENAMED: [(&str, &str); 5] = [
    ("ssl.truststore.location", "ssl.ca.location"),
    ("ssl.truststore.certificates", "ssl.ca.pem"),
    ("ssl.keystore.certificate.chain", "ssl.certificate.pem"),
    ("ssl.keystore.key", "ssl.key.pem"),
    ("metadata.broker.list", BROKERS),
];
/// Settings that only Java has, or on which the connector's promises rest, by any of their names.
const IGNORED: &[&str] = &[
    "acks",
    "allow.auto.create.topics",
    "auto.offset.reset",
    "enable.auto.commit",
    "enable.idempotence",
    "group.id",
    "isolation.level",
    "key.deserializer",
    "key.serializer",
    "max.in.flight",
    "max.in.flight.requests.per.connection",
    "max.poll.records",
    "request.required.acks",
    "ssl.enabled.protocols",
    "ssl.keystore.type",
    "ssl.protocol",
    "ssl.truststore.password",
    "ssl.truststore.type",
    "transactional.id",
    "value.deserializer",
    "value.serializer",
];

#[derive(Clone)]
pub struct Properties {
    kafka: ClientConfig,
    /// Without their prefix, `schema.registry.`.
    registry: BTreeMap<String, String>,
}

impl Properties {
    /// Any `brokers` take the place of the file's.
    pub fn read(file: Option<&Path>, brokers: &[String]) -> Result<Self> {
        let mut properties = match file {
            Some(file) => (std::fs::read(file).map_err(Into::into).and_then(|it| Self::parse(&it)))
                .with_context(|| format!("cannot use {}", file.display()))?,
            None => Self::parse(b"")?,
        };
        if !brokers.is_empty() {
            properties.kafka.set(BROKERS, brokers.join(","));
        }
        ensure!(!properties.brokers().is_empty(), "give --brokers, or `{BROKERS}` in --properties");
        Ok(properties)
    }

    fn parse(text: &[u8]) -> Result<Self> {
        let kafka = DEFAULTS.into_iter().map(|(key, value)| (key.into(), value.into())).collect();
        let mut properties = Self { kafka, registry: BTreeMap::new() };
        for property in properties_in(text) {
            let (line, key, value) = property?;
            properties.set(&key, value.trim_end()).with_context(|| format!("line {line}"))?;
        }
        Ok(properties)
    }

    fn set(&mut self, key: &str, value: &str) -> Result<()> {
        let key = RENAMED.iter().find(|it| it.0 == key).map_or(key, |it| it.1);
        let is_pem = || {
            let bytes = std::fs::read(value).with_context(|| format!("cannot read {value}"))?;
            anyhow::Ok(String::from_utf8_lossy(&bytes).contains("-----BEGIN "))
        };
        match key {
            _ if IGNORED.contains(&key.trim_start_matches("topic.")) => {}
            _ if key.starts_with("schema.registry.") || key.starts_with("basic.auth.") => {
                self.registry
                    .insert(key.trim_start_matches("schema.registry.").into(), value.into());
            }
            "sasl.jaas.config" => {
                for option in ["username", "password"] {
                    let found = jaas_option(value, option).with_context(|| {
                        format!(
                            "`{key}` has no {option}; the connector logs in with PLAIN or SCRAM"
                        )
                    })?;
                    self.kafka.set(format!("sasl.{option}"), found);
                }
            }
            "ssl.endpoint.identification.algorithm" if value.is_empty() => self.set(key, "none")?,
            "ssl.keystore.location" if is_pem()? => {
                self.kafka.set("ssl.certificate.location", value).set("ssl.key.location", value);
            }
            "ssl.ca.location" if Path::new(value).is_file() && !is_pem()? => bail!(
                "{value} is not PEM; convert it with `keytool -list -rfc -keystore {value} > ca.pem`"
            ),
            _ => match self.kafka.set(key, value).create_native_config() {
                Ok(_) => {}
                Err(KafkaError::ClientConfig(RDKafkaConfRes::RD_KAFKA_CONF_UNKNOWN, ..)) => {
                    bail!("librdkafka has no such property")
                }
                Err(KafkaError::ClientConfig(..)) => bail!("`{key}` cannot have that value"),
                Err(_) => bail!("it is not text"),
            },
        }
        Ok(())
    }

    pub fn brokers(&self) -> &str {
        self.kafka.get(BROKERS).unwrap_or_default()
    }

    /// Lets later clients start from these hosts and ports too, in case the first brokers are gone.
    pub fn add_brokers<'a>(&mut self, addresses: impl Iterator<Item = (&'a str, i32)>) {
        for (host, port) in addresses {
            let address = if host.contains(':') {
                format!("[{host}]:{port}")
            } else {
                format!("{host}:{port}")
            };
            if !self.brokers().split(',').any(|it| it == address) {
                self.kafka.set(BROKERS, format!("{},{address}", self.brokers()));
            }
        }
    }

    /// The setting `schema.registry.KEY`.
    pub fn of_registry(&self, key: &str) -> Option<&str> {
        self.registry.get(key).map(String::as_str)
    }

    /// A client with these properties, and then these `settings`.
    pub fn client<C: ClientContext, T: FromClientConfigAndContext<C>>(
        &self,
        settings: &[(&str, &str)],
        context: C,
    ) -> Result<T> {
        let mut config = self.kafka.clone();
        config.set_log_level(RDKafkaLogLevel::Debug).set("allow.auto.create.topics", "false");
        config.extend(settings.iter().map(|&(key, value)| (key.into(), value.into())));
        config.create_with_context(context).context("cannot set up a Kafka client")
    }
}

/// Each one's line, key and value.
pub fn properties_in(text: &[u8]) -> impl Iterator<Item = Result<(usize, String, String)>> {
    PropertiesIter::new_with_encoding(text, encoding_rs::UTF_8).filter_map(|line| match line {
        Ok(line) => {
            let LineContent::KVPair(key, value) = line.content() else { return None };
            Some(Ok((line.line_number(), key.clone(), value.clone())))
        }
        Err(why) => Some(Err(anyhow!("line {} is malformed", why.line_number().unwrap_or(1)))),
    })
}

/// An option of a login module, as in `…ScramLoginModule required username="me" password="mine";`.
fn jaas_option(config: &str, name: &str) -> Option<String> {
    let option = r#"([\w.]+)\s*=\s*(?:"((?:\\.|[^"\\])*)"|'((?:\\.|[^'\\])*)'|([^\s;]+))"#;
    let found = Regex::new(option).ok()?.captures_iter(config).find(|it| &it[1] == name)?;
    let value = found.iter().skip(2).flatten().next()?.as_str();
    Some(Regex::new(r"\\(.)").ok()?.replace_all(value, "$1").into())
}

#[cfg(test)]
mod tests {
    use super::Properties;

    #[test]
    fn a_file_for_javas_clients_is_understood() {
        let text = "\u{feff}# Ours\r\nsecurity.protocol = SASL_SSL \r\nacks=0\r\n\
            sasl.jaas.config=a.ScramLoginModule required \\\r\n  username='password=no' \\\r\n  \
            password=\"é; \\\\\"x\";\r\nbasic.auth.user.info: a:b";
        let properties = Properties::parse(text.as_bytes()).unwrap();
        let found = ["security.protocol", "sasl.username", "sasl.password", "acks"]
            .map(|it| properties.kafka.get(it));
        assert_eq!(found, [Some("SASL_SSL"), Some("password=no"), Some("é; \"x"), None]);
        assert_eq!(properties.of_registry("basic.auth.user.info"), Some("a:b"));
    }

    #[test]
    fn a_bad_line_is_named_and_never_quoted() {
        let lines = [
            "hunter2",
            "sasl.pasword=hunter2",
            "security.protocol=hunter2",
            "sasl.password=hunter2\\uhunt",
            "sasl.password=hunter2\0",
            "sasl.jaas.config=a.Module required password=\"hunter2\";",
        ];
        for line in lines {
            let refused = Properties::parse(format!("client.id=a\n{line}").as_bytes()).err();
            let said = format!("{:#}", refused.unwrap());
            assert!(said.starts_with("line 2") && !said.contains("hunt"), "{said}");
        }
    }
}

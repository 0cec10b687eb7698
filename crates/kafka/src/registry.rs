//! A schema registry with Confluent's API. An id never changes its schema, so each is fetched once.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use reqwest::{Certificate, StatusCode, Url, redirect};
use serde::Deserialize;
use tokio::time::sleep;

use crate::broker::Properties;
use crate::encoding::{Avro, Schema, Schemas, schema_id};
use crate::record::{Record, Records};
use crate::timings::{FIRST_SILENCE, LONGEST_BACKOFF};

pub struct Registry {
    http: reqwest::Client,
    /// Of its replicas, without any password.
    urls: Vec<Url>,
    login: Option<(String, String)>,
    /// By id, and by the format of the round.
    known: BTreeMap<(u32, u32), Arc<Schema>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Registered {
    schema: String,
    schema_type: Option<String>,
    references: Option<Vec<Reference>>,
}

#[derive(Clone, PartialEq, Deserialize)]
struct Reference {
    subject: String,
    version: i64,
}

impl Registry {
    /// The one at `urls`, or else the one in the `properties`, if any. Nothing is sent yet.
    pub fn new(urls: Option<&str>, properties: &Properties) -> Result<Option<Self>> {
        let Some(urls) = urls.or(properties.of_registry("url")) else { return Ok(None) };
        let urls = urls
            .split(',')
            .map(|it| Url::parse(it).ok().filter(|it| it.scheme().starts_with("http")));
        let urls: Vec<Url> = urls
            .collect::<Option<_>>()
            .context("a schema registry's URL begins with https:// or http://")?;
        ensure!(
            urls.iter().all(|it| it.username().is_empty() && it.password().is_none()),
            "put the schema registry's password in --properties, as basic.auth.user.info=USER:PASSWORD, and not in its URL"
        );
        let login = properties.of_registry("basic.auth.user.info").map(|it| {
            let (user, password) =
                it.split_once(':').context("write basic.auth.user.info as USER:PASSWORD")?;
            anyhow::Ok((user.to_owned(), password.to_owned()))
        });
        let http =
            reqwest::Client::builder().timeout(FIRST_SILENCE).redirect(redirect::Policy::none());
        let trusted = trusted(properties.of_registry("ssl.truststore.location"))?;
        let http =
            trusted.into_iter().fold(http, |http, it| http.add_root_certificate(it)).build()?;
        Ok(Some(Self { http, urls, login: login.transpose()?, known: BTreeMap::new() }))
    }

    /// Every schema that these `records` name, and `with_keys` also their keys.
    pub async fn schemas_of(
        &mut self,
        records: &Records,
        format: u32,
        with_keys: bool,
    ) -> Result<Schemas> {
        let mut schemas = Schemas::new();
        let ids = |it: &Record| [schema_id(&it.value), schema_id(&it.key).filter(|_| with_keys)];
        for id in records.iter().flatten().flat_map(ids).flatten() {
            if let std::collections::btree_map::Entry::Vacant(entry) = schemas.entry(id) {
                entry.insert(self.schema(id, format).await?);
            }
        }
        Ok(schemas)
    }

    async fn schema(&mut self, id: u32, format: u32) -> Result<Arc<Schema>> {
        if let Some(known) = self.known.get(&(id, format)) {
            return Ok(known.clone());
        }
        let Some(found) = self.get(&["schemas", "ids", &id.to_string()]).await? else {
            return Ok(Arc::new(Schema::Unknown));
        };
        let schema = match found.schema_type.as_deref() {
            None | Some("AVRO") => {
                let mut references = Vec::new();
                self.add_references(&found, &mut Vec::new(), &mut references).await?;
                Avro::new(&found.schema, &references, format)
                    .map(|it| Schema::Avro(it.into()))
                    .unwrap_or_else(|why| {
                        eprintln!("cannot use schema {id}: {why:#}");
                        Schema::Unreadable("Avro whose schema is not valid")
                    })
            }
            Some("JSON") => Schema::Json,
            Some(_) => Schema::Unreadable("Protobuf"),
        };
        Ok(self.known.entry((id, format)).or_insert(Arc::new(schema)).clone())
    }

    /// Adds the text of each schema that `user` needs, after those which that one needs.
    async fn add_references(
        &self,
        user: &Registered,
        seen: &mut Vec<Reference>,
        texts: &mut Vec<String>,
    ) -> Result<()> {
        for reference @ Reference { subject, version } in user.references.iter().flatten() {
            if !seen.contains(reference) {
                seen.push(reference.clone());
                let found =
                    self.get(&["subjects", subject, "versions", &version.to_string()]).await?;
                let found = found.with_context(|| {
                    format!("the schema registry lacks version {version} of `{subject}`")
                })?;
                Box::pin(self.add_references(&found, seen, texts)).await?;
                texts.push(found.schema);
            }
        }
        Ok(())
    }

    /// Waits out a registry that is down. A replica may lag, so a schema is missing only if all say so.
    async fn get(&self, path: &[&str]) -> Result<Option<Registered>> {
        loop {
            let mut lacking = 0;
            for mut url in self.urls.iter().cloned() {
                url.path_segments_mut()
                    .ok()
                    .context("the schema registry's URL has no host")?
                    .pop_if_empty()
                    .extend(path);
                let mut request = self.http.get(url.clone());
                if let Some((user, password)) = &self.login {
                    request = request.basic_auth(user, Some(password));
                }
                let reply = async {
                    let reply = request.send().await?;
                    anyhow::Ok((reply.status(), reply.bytes().await?))
                };
                let why = match reply.await {
                    Ok((StatusCode::OK, body)) => {
                        return serde_json::from_slice(&body)
                            .with_context(|| format!("{url} is not a schema"));
                    }
                    Ok((StatusCode::NOT_FOUND, _)) => {
                        lacking += 1;
                        continue;
                    }
                    Ok((status, _)) if matches!(status.as_u16(), 408 | 429 | 500..) => {
                        status.to_string()
                    }
                    Ok((status, _)) => bail!("the schema registry answered {url} with {status}"),
                    Err(why) => format!("{why:#}"),
                };
                eprintln!("still trying the schema registry: {why}");
            }
            if lacking == self.urls.len() {
                return Ok(None);
            }
            sleep(LONGEST_BACKOFF).await;
        }
    }
}

/// The certificates in a PEM `file`, or else the system's.
pub fn trusted(file: Option<&str>) -> Result<Vec<Certificate>> {
    let Some(file) = file else {
        let system = rustls_native_certs::load_native_certs().certs;
        return Ok(system.iter().map(|it| Certificate::from_der(it)).collect::<Result<_, _>>()?);
    };
    let found = Certificate::from_pem_bundle(
        &std::fs::read(file).with_context(|| format!("cannot read {file}"))?,
    )?;
    ensure!(!found.is_empty(), "{file} holds no certificate in PEM");
    Ok(found)
}

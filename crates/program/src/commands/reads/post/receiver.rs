//! The URL that takes alerts. It and the headers may hold secrets, so neither is ever printed.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqwest::header::{CONTENT_TYPE, HeaderMap, HeaderName, HeaderValue, RETRY_AFTER};
use reqwest::{Certificate, Response, StatusCode, Url, redirect};
use serde_json::Value;
use tokio::time::sleep;

/// The wait after a failure doubles from the one to the other. An alert is urgent, so neither is long.
const WAITS: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(5)];
/// A mistaken `Retry-After` must not hold the alerts up until they expire.
const LONGEST_ASKED_WAIT: Duration = Duration::from_secs(60);
/// A receiver that closes on a body of over so many bytes without reading it may never get its `413` across.
const LARGE_BYTES: usize = 64 << 10;
/// That is suspected after so many posts of one have had no reply.
const MOST_FAILURES: u32 = 4;

/// Why a message was given up.
pub enum Refusal {
    TooLarge,
    KeepsFailing,
}

pub struct Receiver {
    http: reqwest::Client,
    url: Url,
}

impl Receiver {
    pub fn new(url: &str, headers: Option<&Path>, timeout: Duration) -> Result<Self> {
        let url = Url::parse(url).ok().filter(|it| ["http", "https"].contains(&it.scheme()));
        let url = url.context("`--post` needs a URL that begins with https:// or http://")?;
        ensure!(!timeout.is_zero(), "`--timeout` must be over zero");
        let headers = headers.map(headers_in).transpose()?.unwrap_or_default();
        // A redirect could turn the post into a read, which succeeds without its alert.
        let http = reqwest::Client::builder().redirect(redirect::Policy::none());
        let mut http = http.timeout(timeout).default_headers(headers);
        if url.scheme() == "https" {
            for trusted in rustls_native_certs::load_native_certs().certs {
                http = http.add_root_certificate(Certificate::from_der(&trusted)?);
            }
        }
        Ok(Self { http: http.build()?, url })
    }

    /// Returns once it has taken the message.
    pub async fn post(&self, message: &Value) {
        self.post_until(message, |_| None).await.ok();
    }

    /// Posts it once, and returns whether it was taken.
    pub async fn try_post(&self, message: &Value) -> bool {
        self.post_until(message, |_| Some(Refusal::KeepsFailing)).await.is_ok()
    }

    /// As [`Receiver::post`], but it gives up if a smaller message might fare better.
    pub async fn offer(&self, message: &Value) -> Result<(), Refusal> {
        let (mut failures, is_large) = (0, message.to_string().len() > LARGE_BYTES);
        self.post_until(message, |reply| match reply.as_ref().map(Response::status) {
            Ok(StatusCode::PAYLOAD_TOO_LARGE) => Some(Refusal::TooLarge),
            Err(error) if is_large && !error.is_connect() => {
                failures += 1;
                (failures == MOST_FAILURES).then_some(Refusal::KeepsFailing)
            }
            _ => None,
        })
        .await
    }

    async fn post_until(
        &self,
        message: &Value,
        mut gives_up: impl FnMut(&reqwest::Result<Response>) -> Option<Refusal>,
    ) -> Result<(), Refusal> {
        let (key, body) = (message["key"].as_str().unwrap_or_default(), message.to_string());
        let mut wait = WAITS[0];
        loop {
            let request = self.http.post(self.url.clone()).header("Idempotency-Key", key);
            let reply = request.header(CONTENT_TYPE, "application/json").body(body.clone()).send();
            let reply = reply.await;
            if reply.as_ref().is_ok_and(|it| it.status().is_success()) {
                return Ok(());
            }
            gives_up(&reply).map_or(Ok(()), Err)?;
            let (why, asked) = match reply {
                Ok(reply) => {
                    (format!("the receiver answered {}", reply.status()), asked_wait(&reply))
                }
                Err(error) => (format!("{:#}", anyhow::Error::from(error.without_url())), None),
            };
            eprintln!("still trying to post {key}: {why}");
            sleep(asked.map_or(wait, |it| it.clamp(wait, LONGEST_ASKED_WAIT))).await;
            wait = WAITS[1].min(2 * wait);
        }
    }
}

fn asked_wait(reply: &Response) -> Option<Duration> {
    reply.headers().get(RETRY_AFTER)?.to_str().ok()?.parse().ok().map(Duration::from_secs)
}

fn headers_in(path: &Path) -> Result<HeaderMap> {
    let name = path.display();
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {name}"))?;
    let parse = |line: &str| -> Option<(HeaderName, HeaderValue)> {
        let (name, value) = line.split_once(':')?;
        name.trim().parse().ok().zip(value.trim().parse().ok())
    };
    let lines = (1..).zip(text.lines()).filter(|it| !it.1.trim().is_empty());
    let header = |(number, line)| {
        parse(line)
            .with_context(|| format!("line {number} of {name} must be written as NAME: VALUE"))
    };
    lines.map(header).collect()
}

//! Keeps web pages out of a cluster that has no tokens.
//!
//! Such a cluster trusts whatever can reach it, and a browser will send a request there for any
//! site. The browser says whose request it is, unless the site has pointed its own name at this
//! machine, and then that name is in `Host`. A browser adds no token by itself, so a cluster that
//! has them needs none of this.

use std::net::IpAddr;

use axum::http::uri::Authority;
use axum::http::{HeaderMap, Method};

use crate::config::Config;
use crate::problem::{Code, Problem};

pub(super) fn refuse(config: &Config, method: &Method, headers: &HeaderMap) -> Result<(), Problem> {
    let header = |name| headers.get(name).map(|it| it.to_str().unwrap_or_default());
    let (host, origin) = (header("host"), header("origin"));
    let is_from_another_site = match header("sec-fetch-site") {
        Some("same-origin" | "none") => false,
        // A link may be followed, since the page that had it is shown nothing.
        Some(_) => !method.is_safe() || header("sec-fetch-dest") != Some("document"),
        None => origin.is_some_and(|it| it.split_once("://").is_none_or(|it| Some(it.1) != host)),
    };
    // No page can stop its browser from sending this header.
    let is_browser = headers.contains_key("accept-language");
    let why = if is_from_another_site {
        "this cluster has no tokens, so it takes no request from another site's page"
    } else if !config.insecure && host.is_some_and(|host| may_be_rebound(host, is_browser)) {
        "this cluster has no tokens, so it answers only to `localhost` or an IP address in `Host`; \
         use one, or start the node with --insecure"
    } else {
        return Ok(());
    };
    Err(Problem::new(Code::Forbidden, why))
}

/// Whether somebody else could have made this name lead here. A proxy may call a node by any one
/// word, but a hostile network could give a browser even such a name.
fn may_be_rebound(host: &str, is_browser: bool) -> bool {
    let Ok(authority) = host.parse::<Authority>() else { return true };
    let name = authority.host();
    let is_address = name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    !is_address && !name.eq_ignore_ascii_case("localhost") && (is_browser || name.contains('.'))
}

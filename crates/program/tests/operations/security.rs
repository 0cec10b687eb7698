//! Nobody gets in without credentials.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use reqwest::Method;

use crate::program::{BATCH, DIGEST, LINKS, Site, status, wait_until};

const INIT: &str = "--hosts 127.0.0.1,127.0.0.1 --port PORT --workers 2 --epoch-every manual";
const SECRETS: [&str; 6] =
    ["ca.key", "node-0.key", "node-1.key", "read.token", "write.token", "admin.token"];

#[test]
fn a_client_gets_only_what_its_token_allows() {
    let site = Site::new();
    let mut printed = site.run(&format!("init c {INIT}"));
    let nodes = [site.node(0), site.node(1)];
    [0, 2].into_iter().for_each(|offset| site.wait_until_ready(offset));

    let token = |role: &str| site.read(&format!("c/{role}.token")).trim().to_owned();
    let tokens = [String::new(), "guess".into(), token("read"), token("write"), token("admin")];
    for (method, path, expected) in [
        (Method::GET, "/healthz", [200; 5]),
        (Method::GET, "/servingz", [200; 5]),
        (Method::GET, "/metrics", [401, 401, 200, 200, 200]),
        (Method::GET, "/v1/announcements", [401, 401, 200, 200, 200]),
        (Method::PUT, BATCH, [401, 401, 403, 200, 200]),
        (Method::POST, "/v1/epochs/0/close", [401, 401, 403, 200, 200]),
        (Method::GET, "/v1/accounts/3?epoch=0", [401, 401, 200, 200, 200]),
        (Method::GET, "/v1/formation", [401, 401, 200, 200, 200]),
        (Method::POST, "/v1/formation", [401, 401, 403, 403, 400]),
        (Method::DELETE, "/v1/accounts/3", [401, 401, 403, 403, 405]),
    ] {
        let ask =
            |token| status(site.request(2, method.clone(), path).bearer_auth(token).body(LINKS));
        assert_eq!(tokens.each_ref().map(ask), expected, "{method} {path}");
    }
    let watch = "watch --to 127.0.0.1:PORT --count 1 --ca c/ca.pem";
    assert!(site.run(&format!("{watch} --token-file c/read.token")).contains(DIGEST));
    site.refuse(watch, "no valid token");
    site.refuse("status --to 127.0.0.1:PORT --token-file c/read.token", "only over TLS");

    printed.extend(nodes.iter().map(|node| node.output()).chain([site.read("c/cluster.toml")]));
    for name in SECRETS.map(|name| format!("c/{name}")) {
        assert_eq!(fs::metadata(site.path(&name)).unwrap().permissions().mode() & 0o077, 0);
        assert!(site.read(&name).lines().all(|line| !printed.contains(line)), "{name} was shown");
    }
}

#[test]
fn a_name_that_no_certificate_has_is_reported_without_waiting() {
    let site = Site::new();
    site.run(&format!("init c {}", INIT.replace("127.0.0.1", "localhost")));
    let _node = site.node(0);
    let ask = "ring 1 --to 127.0.0.1:PORT --ca c/ca.pem --token-file c/read.token";
    site.refuse(ask, "give the nodes' names as they are in cluster.toml");
}

#[test]
fn a_node_with_another_authoritys_certificate_cannot_join() {
    let site = Site::new();
    site.run(&format!("init c {INIT} --name same"));
    site.run(&format!("init forged {INIT} --name same"));
    fs::copy(site.path("c/ca.pem"), site.path("forged/ca.pem")).unwrap();
    // With the real node's folder, the impostor lacks only a certificate to make a majority.
    let formed = [site.node(0), site.node(1)];
    site.wait_until_ready(0);
    drop(formed);
    let first = site.node(0);
    let impostor = site.spawn("node --config forged/cluster.toml --id 1 --data data-1");
    wait_until("the impostor is noticed", || first.output().contains("invalid peer certificate"));
    assert_eq!(status(site.request(0, Method::GET, "/servingz")), 503);

    drop(impostor);
    let _second = site.node(1);
    site.wait_until_ready(0);
}

#[test]
fn listening_beyond_loopback_without_credentials_needs_the_flag() {
    let site = Site::new();
    site.run("init c --nodes 1 --workers 1 --port PORT");
    let exposed = site.read("c/cluster.toml").replace("127.0.0.1", "0.0.0.0");
    fs::write(site.path("c/cluster.toml"), exposed).unwrap();
    site.refuse("node --config c/cluster.toml --id 0 --data x", "--insecure");
    let _node = site.spawn("node --config c/cluster.toml --id 0 --data x --insecure");
    site.wait_until_ready(0);
}

#[test]
fn without_tokens_a_node_answers_programs_and_its_own_pages_but_no_other_site() {
    let (site, _node) = Site::with_one_node(1);
    let ask = |method, path, headers: &str| {
        let headers = headers.split(' ').filter_map(|header| header.split_once('='));
        let request = site.request(0, method, path);
        status(headers.fold(request, |request, (name, value)| request.header(name, value)))
    };
    for (headers, expected) in [
        ("origin=http://evil.example", [403, 403]),
        ("origin=null", [403, 403]),
        ("host=localhost:1 origin=http://localhost:2", [403, 403]),
        ("sec-fetch-site=same-site sec-fetch-dest=script", [403, 403]),
        ("sec-fetch-site=cross-site sec-fetch-dest=document", [200, 403]),
        ("host=evil.example:1 origin=http://evil.example:1", [403, 403]),
        ("host=localhost.evil.example", [403, 403]),
        ("host=one-word accept-language=en", [403, 403]),
        ("host=one-word", [200, 200]),
        ("host=[::1]:1 accept-language=en", [200, 200]),
        ("host=localhost:1 origin=http://localhost:1 accept-language=en", [200, 200]),
        ("origin=https://proxy.example sec-fetch-site=same-origin", [200, 200]),
    ] {
        let read = ask(Method::GET, "/healthz", headers);
        assert_eq!([read, ask(Method::POST, "/v1/epochs/0/close", headers)], expected, "{headers}");
    }
}

#[test]
fn no_other_user_can_read_a_data_folder() {
    let site = Site::new();
    site.run("init c --nodes 1 --workers 1 --port PORT");
    let mode_after_a_start = || {
        let _node = site.node(0);
        site.wait_until_ready(0);
        fs::metadata(site.path("data-0")).unwrap().permissions().mode() & 0o777
    };
    assert_eq!(mode_after_a_start(), 0o700);
    // An operator may let a group in, as for backups.
    fs::set_permissions(site.path("data-0"), fs::Permissions::from_mode(0o755)).unwrap();
    assert_eq!(mode_after_a_start(), 0o750);
}

/// The steps are those of "Replacing leaked keys" in `docs/security.md`.
#[test]
fn a_leaked_key_is_replaced_in_a_cluster_that_has_grown_and_shrunk() {
    let site = Site::new();
    let host = |id: u16| format!("127.0.0.1:{}", site.port + 2 * id);
    let first_hosts = [0, 1, 2].map(host).join(",");
    site.run(&format!("init c --hosts {first_hosts} --workers 4 --epoch-every manual"));
    let mut nodes = Vec::from_iter((0..3).map(|id| site.node(id)));
    site.wait_until_ready(0);
    let token = |folder: &str| site.read(&format!("{folder}/admin.token")).trim().to_owned();
    let ask = |id: u16, method, path, token: &str| {
        status(site.request(2 * id, method, path).bearer_auth(token).body(LINKS))
    };
    assert_eq!(ask(0, Method::PUT, BATCH, &token("c")), 200);
    let add = format!("add-node c {}", host(3));
    site.run(&format!("{add} --no-wait"));
    nodes.push(site.node(3));
    site.run(&add);
    site.run("remove-node c 0");

    site.run("replace-keys c new");
    site.refuse("replace-keys c new", "already exists");
    assert!(!site.path("new/node-0.key").exists() && site.path("new/formed").exists());
    nodes.clear();
    fs::rename(site.path("c"), site.path("leaked")).unwrap();
    fs::rename(site.path("new"), site.path("c")).unwrap();

    // The thief has a node's key and its data, and trusts the new authority. It would make a majority.
    let first = site.node(1);
    fs::copy(site.path("c/ca.pem"), site.path("leaked/ca.pem")).unwrap();
    let thief = site.spawn("node --config leaked/cluster.toml --id 2 --data data-2");
    wait_until("the old key is refused", || first.output().contains("invalid peer certificate"));
    assert_eq!(ask(1, Method::GET, "/servingz", ""), 503);
    assert_eq!(ask(2, Method::GET, "/healthz", ""), 0, "a client took the thief for a node");
    drop(thief);

    let _others = [site.node(2), site.node(3)];
    (1..4).for_each(|id| site.wait_until_ready(2 * id));
    assert_eq!(ask(3, Method::GET, "/v1/status", &token("leaked")), 401);
    wait_until("the close", || ask(3, Method::POST, "/v1/epochs/0/close", &token("c")) == 200);
    let watch = format!("watch --to {} --from 0 --count 1 --ca c/ca.pem", host(3));
    assert!(site.run(&format!("{watch} --token-file c/read.token")).contains(DIGEST));

    let add = format!("add-node c {}", host(4));
    site.run(&format!("{add} --no-wait"));
    let _added = site.node(4);
    assert!(site.run(&add).contains("has 4 nodes"));
}

/// The ledger cannot tell such a key from that of a node which was added while it was away.
#[test]
fn an_addition_that_is_refused_leaves_no_key_for_its_id() {
    let site = Site::new();
    site.run("init c --hosts 127.0.0.1,127.0.0.1 --port PORT --workers 1 --epoch-every manual");
    let _nodes = [site.node(0), site.node(1)];
    site.wait_until_ready(0);
    // The id is given out, and the file is then put back to one that does not say so.
    let before = site.read("c/cluster.toml");
    let add = |id: u16| format!("127.0.0.1:{}", site.port + 2 * id);
    site.run(&format!("add-node c {} --no-wait", add(2)));
    std::fs::write(site.path("c/cluster.toml"), before).unwrap();
    let key = site.read("c/node-2.key");
    site.refuse(&format!("add-node c {} {} --no-wait", add(3), add(4)), "the id 2");
    assert!(!site.path("c/node-3.key").exists());
    assert_eq!(site.read("c/node-2.key"), key);
}

//! Starting and stopping.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

use reqwest::Method;

use crate::program::{BATCH, DIGEST, LINKS, Site, status, wait_until};

#[test]
fn up_runs_a_cluster_until_it_is_interrupted_and_finds_its_data_again() {
    let site = Site::new();
    let stopped = |port| TcpStream::connect(("127.0.0.1", port)).is_err();
    let mut up = site.spawn("up c --nodes 3 --workers 3 --port PORT --epoch-every manual");
    wait_until("up is ready", || up.output().contains("3 nodes are ready"));
    site.load();
    assert!(site.run("watch --to 127.0.0.1:PORT --count 1").contains(DIGEST));
    assert!(site.run("status --to 127.0.0.1:PORT").contains("Epochs up to 0 are final"));
    up.signal("INT");
    assert!(up.wait().success() && (site.port..site.port + 6).all(stopped));

    site.refuse("up c --workers 4", "--workers differs");
    let up = site.spawn("up c");
    assert!(site.run("watch --to 127.0.0.1:PORT --from 0 --count 1 --json").contains(DIGEST));
    drop(up);
    wait_until("the nodes follow a killed parent", || (site.port..site.port + 6).all(stopped));
}

#[test]
fn status_waits_for_a_cluster_that_takes_seconds_to_form() {
    let site = Site::new();
    site.run("init c --nodes 1 --port PORT");
    let _node = site.node(0);
    wait_until("the node is up", || status(site.request(0, Method::GET, "/healthz")) == 200);
    let mut asking = site.spawn("status --to 127.0.0.1:PORT");
    std::thread::sleep(std::time::Duration::from_secs(4));
    site.run("form c");
    assert!(asking.wait().success(), "{}", asking.output());
}

#[test]
fn status_asks_a_new_cluster_again_until_its_nodes_are_ready() {
    let (site, _node) = Site::with_one_node(2);
    let ready = site.run("status --json --to 127.0.0.1:PORT");
    let unready = ready.replace(r#""not_ready":null"#, r#""not_ready":"on trial""#);
    assert_ne!(ready, unready);
    let stand_in = TcpListener::bind("127.0.0.1:0").unwrap();
    let command = format!("status --to {}", stand_in.local_addr().unwrap());
    std::thread::spawn(move || {
        // The first request is for `/healthz`.
        let replies = [&unready; 3].into_iter().chain(std::iter::repeat(&ready));
        for (mut stream, body) in stand_in.incoming().flatten().zip(replies) {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let headers = format!("connection: close\r\ncontent-length: {}", body.len());
            write!(stream, "HTTP/1.1 200 OK\r\n{headers}\r\n\r\n{body}").ok();
        }
    });
    let said = site.run(&command);
    assert!(said.contains("1 of 1 nodes up") && !said.contains("not ready"), "{said}");
}

#[test]
fn status_names_a_load_that_is_unfinished() {
    let (site, _node) = Site::with_one_node(2);
    for (version, path, is_named) in [(1, "links.csv", true), (2, "", false)] {
        let mark =
            format!("/v1/bookmarks?name=loading-killed@links&version={version}&value={path}");
        assert_eq!(status(site.request(0, Method::POST, &mark)), 200);
        let said = site.run("status --to 127.0.0.1:PORT");
        assert_eq!(said.contains("A load is unfinished (links.csv)"), is_named, "{said}");
    }
}

#[test]
fn a_node_that_cannot_start_says_why_in_one_line() {
    let site = Site::new();
    site.run("init c --nodes 2 --port PORT");
    site.run("init other --nodes 2 --port PORT");
    site.refuse("init c --nodes 2", "already exists");
    site.refuse("init d --nodes 2 --replicas 3", "`replicas` must be 1 to 2");
    site.refuse("init d --nodes 2 --port 65535", "choose another --port");
    site.refuse("node --config d/cluster.toml --id 0 --data x", "cannot read d/cluster.toml");
    site.refuse("node --config c/cluster.toml --id 2 --data x", "--id must be from 0 to 1");

    let taken = TcpListener::bind(("127.0.0.1", site.port)).unwrap();
    site.refuse("node --config c/cluster.toml --id 0 --data x", "cannot listen on");
    drop(taken);
    site.refuse("node --config c/cluster.toml --id 1 --data x", "belongs to node 0, not node 1");
    site.refuse("node --config other/cluster.toml --id 0 --data x", "belongs to cluster");

    std::fs::write(site.path("c/cluster.toml"), "format = 2\nworkers = [").unwrap();
    site.refuse("node --config c/cluster.toml --id 0 --data x", "not valid: line 2");
    site.refuse("status --to 127.0.0.1:PORT", "127.0.0.1");
}

#[test]
fn a_hangup_or_a_signal_to_reload_leaves_a_node_running() {
    let (site, mut node) = Site::with_one_node(2);
    for name in ["HUP", "USR1", "USR2"] {
        node.signal(name);
        wait_until("the signal is logged", || {
            assert!(node.is_alive(), "SIG{name} killed the node");
            node.output().contains(&format!("SIG{name}"))
        });
    }
    site.load();
}

#[test]
fn sigterm_lets_a_batch_in_hand_finish_and_exits_cleanly() {
    let site = Site::new();
    site.run("init c --nodes 1 --workers 2 --port PORT --epoch-every manual");
    let mut node = site.spawn("node --config c/cluster.toml --id 0 --data x --json");
    site.wait_until_ready(0);
    let subscription = site.request(0, Method::GET, "/v1/announcements").send().unwrap();

    let mut socket = TcpStream::connect(("127.0.0.1", site.port)).unwrap();
    let headers = format!("content-type: text/csv\r\ncontent-length: {}", LINKS.len());
    write!(socket, "PUT {BATCH} HTTP/1.1\r\n{headers}\r\nexpect: 100-continue\r\n\r\n").unwrap();
    socket.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();
    node.signal("TERM");
    wait_until("the port closes", || status(site.request(0, Method::GET, "/healthz")) == 0);
    socket.write_all(LINKS.as_bytes()).unwrap();
    assert!(std::io::read_to_string(socket).unwrap().starts_with("HTTP/1.1 200"));

    assert!(subscription.text().is_ok() && node.wait().success());
    for line in node.output().lines() {
        let entry: serde_json::Value = serde_json::from_str(line).unwrap();
        assert!(entry["timestamp"].is_string() && entry["message"].is_string(), "{line}");
    }
}

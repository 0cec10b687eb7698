//! A cluster of one node grows only into a new cluster, by `grow`.

use std::fs;
use std::process::Command;
use std::time::Duration;

use reqwest::Method;
use tidewater::client::{Client, Error};

use crate::program::{BATCH, DIGEST, LINKS, Site, status, wait_until};

const GROW: &str = "grow c data-0 new --nodes 3 --port PORT";

#[test]
fn a_lone_node_takes_no_others_but_grows_into_a_new_cluster_that_has_all_its_data() {
    let (site, lone) = Site::with_one_node(3);
    site.load();
    let put = |path: &str, rows| status(site.request(0, Method::PUT, path).body(rows));
    assert_eq!(put("/v1/inputs/links/batches/test/1?epoch=1", "from,to,delta\n3,4,1\n"), 200);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = Client::new([format!("127.0.0.1:{}", site.port)]).unwrap();
    runtime.block_on(client.status()).unwrap();

    let before = site.read("c/cluster.toml");
    site.refuse(&format!("add-node c 127.0.0.1:{} --no-wait", site.port + 2), "run `grow`");
    assert_eq!(site.read("c/cluster.toml"), before);
    site.refuse(GROW, "a node is using it");
    drop(lone);
    site.run(GROW);
    site.refuse(GROW, "has had a cluster already");
    site.refuse("node --config c/cluster.toml --id 0 --data data-0", "has been released");
    site.refuse("vouch data-0", "vote");

    let up = site.spawn("up new");
    wait_until("up is ready", || up.output().contains("3 nodes are ready"));
    let stale = runtime.block_on(client.with_stall_timeout(Duration::from_secs(5)).close(1));
    assert!(matches!(stale, Err(Error::ClusterChanged { .. })), "{stale:?}");
    assert!(site.run("watch --to 127.0.0.1:PORT --from 0 --count 1").contains(DIGEST));

    // If the first batch were applied twice, the link from 7 to 9 would outlast its removal.
    assert_eq!(put(BATCH, LINKS), 200);
    assert_eq!(put("/v1/inputs/links/batches/test/2?epoch=1", "from,to,delta\n7,9,-1\n"), 200);
    assert_eq!(status(site.request(0, Method::POST, "/v1/epochs/1/close")), 200);
    site.run("watch --to 127.0.0.1:PORT --from 1 --count 1");
    let look_up = |id| {
        let reply = site.request(0, Method::GET, &format!("/v1/accounts/{id}?epoch=1")).send();
        reply.unwrap().error_for_status().unwrap().text().unwrap()
    };
    assert!(look_up(4).contains(r#""ring":"1""#) && !look_up(9).contains(r#""ring":"7""#));
}

#[test]
fn grow_refuses_a_folder_that_may_lack_something_and_leaves_its_node_able_to_start() {
    let (site, lone) = Site::with_one_node(3);
    site.load();
    drop(lone);
    let paths = ["data-0", "backup"].map(|it| site.path(it));
    assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    site.refuse(&GROW.replace("data-0", "backup"), "copy");
    site.refuse(&format!("{GROW} --workers 4"), "3 workers for good");
    site.refuse("grow c data-0 c --nodes 1", "name a new folder");
    assert!(!site.path("new/node-0").exists());
    let lone = site.node(0);
    site.wait_until_ready(0);

    drop(lone);
    fs::remove_dir_all(site.path("data-0/tidewater-fragments")).unwrap();
    site.refuse(GROW, "too few fragments");

    let site = Site::new();
    site.run("init c --nodes 2 --workers 2 --port PORT");
    let pair = [site.node(0), site.node(1)];
    site.wait_until_ready(0);
    drop(pair);
    site.refuse(GROW, "use `add-node`");
    let _pair = [site.node(0), site.node(1)];
    site.wait_until_ready(0);
}

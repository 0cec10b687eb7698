//! Node processes, and a client of theirs that blocks.

#[path = "../../../tidewater/tests/watched/mod.rs"]
mod watched;

use std::fmt::Write;
use std::path::Path;
use std::sync::LazyLock;

use tidewater::client::{Batch, Client};
use tidewater::local::{LocalCluster, Plan};
use tidewater_workload::Change;
use tokio::runtime::Runtime;

pub use self::watched::Watched;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");

pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());
    RUNTIME.block_on(future)
}

/// Seven workers, which no size of cluster here but one shares evenly.
pub fn start(nodes: u16) -> (Watched, Client) {
    start_as(Plan::nodes(nodes))
}

/// Deletes a cluster, and starts a new one at the same addresses.
pub fn replace(old: Watched) -> (Watched, Client) {
    let addresses = old.addresses();
    drop(old);
    let port = addresses[0].rsplit(':').next().unwrap().parse().unwrap();
    start_as(Plan { port: Some(port), ..Plan::nodes(addresses.len() as u16) })
}

fn start_as(plan: Plan) -> (Watched, Client) {
    let plan = Plan { workers: Some(7), ..plan };
    let cluster = Watched::start(Path::new(PROGRAM), &plan);
    let client = Client::new(cluster.addresses()).unwrap();
    (cluster, client)
}

pub fn restart_all(cluster: &mut LocalCluster) {
    cluster.check_alive().unwrap();
    let nodes = 0..cluster.addresses().len() as u16;
    nodes.clone().for_each(|node| cluster.kill(node));
    nodes.for_each(|node| cluster.start(node).unwrap());
    cluster.wait_until_ready().unwrap();
}

pub fn csv(changes: &[Change]) -> Batch {
    let mut text = String::from("from,to,delta\n");
    for Change { from, to, delta } in changes {
        writeln!(text, "{from},{to},{delta}").unwrap();
    }
    Batch::csv(text)
}

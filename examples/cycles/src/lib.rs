//! The accounts that money can go round: the strongly connected components of who pays whom.
//!
//! The output is `(account, cycle)` for each account that can reach another and be reached back.
//! A cycle is named for its smallest account.

use tidewater::{Collection, Job, Scope, graph};

tidewater::row! { pub struct Payment { from: u64, to: u64, delta: i8 } }

pub fn job() -> Job {
    let job = Job::new("cycles", dataflow).input::<Payment>("payments");
    job.collection::<(u64, u64), _>("cycles", ["account", "cycle"])
}

pub fn dataflow(scope: &Scope) {
    let pays = Collection::input(scope, "payments", |it: Payment| ((it.from, it.to), it.delta));
    graph::strongly_connected(&pays).output("cycles");
}

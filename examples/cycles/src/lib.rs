//! The accounts that money can go round: the strongly connected components of who pays whom.
//!
//! The output is `(account, cycle)` for each account that can reach another and be reached back.
//! A cycle is named for its smallest account. Each epoch is solved afresh, in rounds:
//!
//! ```text
//!                        ┌─ rounds ──────────────────────────────────────────┐
//!                        │   ┌─▶ loop: smallest account upstream ───┐        │
//! payments ─ integrate ──┼─▶─┼─▶ loop: smallest account downstream ─┼─▶ sort ┼─ differentiate
//!                        │ ▲ └──────────────────────────────────────┘    │   │
//!                        │ └──────────── payments still in doubt ────────┘   │
//!                        └───────────────────────────────────────────────────┘
//! ```
//!
//! All accounts of a cycle find the same two `Marks`, so a payment between different marks is on
//! no cycle. If both marks are one account, that account reaches the payment and is reached from it,
//! and names its cycle. The smallest account always settles, so every round gets somewhere.

mod smallest;

use std::ops::ControlFlow::{self, Break, Continue};

use tidewater::{Job, Limit, Scope, Stream};

use crate::smallest::{Link, smallest_upstream};

tidewater::row! { pub struct Payment { from: u64, to: u64, delta: i8 } }

/// The smallest account upstream of an account, and the smallest downstream. Both count itself.
type Marks = (u64, u64);

pub fn job() -> Job {
    let job = Job::new("cycles", dataflow).input::<Payment>("payments");
    job.output::<(u64, u64)>(&["account", "cycle"])
}

pub fn dataflow(scope: &Scope) {
    let payments = scope.input::<Payment>("payments").filter(|it| it.from != it.to);
    let links = payments.map(|it| ((it.from, it.to), it.delta.into())).integrate("links");
    links.repeat("rounds", Limit::Unlimited, round).differentiate("cycles").output();
}

/// Settles some links as `(account, cycle)`, drops others, and sends the rest round again.
fn round(links: &Stream<Link>) -> Stream<ControlFlow<(u64, u64), Link>> {
    let upstream = smallest_upstream("upstream", links);
    let downstream = smallest_upstream("downstream", &links.map(|(from, to)| (to, from)));
    let marks = upstream.join_same_time(&downstream, "marks");

    let at_payee =
        links.join_same_time(&marks, "payers").map(|(from, (to, marks))| (to, (from, marks)));
    at_payee.join_same_time(&marks, "payees").flat_map(|(to, ((from, at_from), at_to))| {
        let (upstream, downstream): Marks = at_to;
        let settled = upstream == downstream;
        let fate = if settled { Break((to, upstream)) } else { Continue((from, to)) };
        (at_from == at_to).then_some(fate)
    })
}

//! How many payments separate each account from a flagged one, up to ten.

use tidewater::{Collection, Job, Limit, Scope};

tidewater::row! { pub struct Payment { from: u64, to: u64, delta: i8 } }
tidewater::row! { pub struct Flag { account: u64, delta: i8 } }

pub fn job() -> Job {
    let job = Job::new("hops", dataflow).input::<Payment>("payments").input::<Flag>("flags");
    job.collection::<(u64, u8), _>("hops", ["account", "hops"])
}

pub fn dataflow(scope: &Scope) {
    let pays = Collection::input(scope, "payments", |it: Payment| ((it.from, it.to), it.delta));
    let flags = Collection::input(scope, "flags", |it: Flag| ((it.account, 0u8), it.delta));
    let hops = flags.min().iterate("spread", Limit::AtMost(100), |hops| {
        let offers = hops.join_map(&pays.distinct(), |_, hops, &payee| (payee, hops + 1));
        offers.filter(|&(_, hops)| hops <= 10).concat(&flags).min()
    });
    hops.output("hops");
}

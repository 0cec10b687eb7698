//! How many payments separate each account from a flagged one, up to ten.

use std::ops::ControlFlow::{Break, Continue};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Job, Limit, Scope, ZSet};

tidewater::row! { pub struct Payment { from: u64, to: u64, delta: i8 } }
tidewater::row! { pub struct Flag { account: u64, delta: i8 } }

/// What an account can know: that a flag is so many hops behind it, or that it pays another.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Fact {
    Within(u8),
    Pays(u64),
}

/// A row of the output, or a distance that is offered to a payee.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Conclusion {
    Row(u64, u8),
    Offer(u64, u8),
}

pub fn job() -> Job {
    let job = Job::new("hops", dataflow).input::<Payment>("payments").input::<Flag>("flags");
    job.output::<(u64, u8)>(&["account", "hops"])
}

pub fn dataflow(scope: &Scope) {
    let (payments, flags) = (scope.input::<Payment>("payments"), scope.input::<Flag>("flags"));
    let payments = payments.map(|it| ((it.from, Fact::Pays(it.to)), it.delta.into()));
    let flags = flags.map(|it| ((it.account, Fact::Within(0)), it.delta.into()));
    let rows = payments.concat(&flags).repeat("spread", Limit::AtMost(100), |facts| {
        facts.reduce("facts", conclude).map(|(conclusion, delta)| match conclusion {
            Conclusion::Row(account, hops) => Break(((account, hops), delta)),
            Conclusion::Offer(payee, hops) => Continue(((payee, Fact::Within(hops)), delta)),
        })
    });
    rows.output();
}

/// The account's own distance, and the distance that it gives each payee.
fn conclude(&account: &u64, facts: &ZSet<Fact>) -> Vec<Conclusion> {
    let Some(&Fact::Within(hops)) = facts.present().next() else { return Vec::new() };
    let offers = facts.present().filter_map(|fact| match *fact {
        Fact::Pays(payee) if hops < 10 => Some(Conclusion::Offer(payee, hops + 1)),
        _ => None,
    });
    offers.chain([Conclusion::Row(account, hops)]).collect()
}

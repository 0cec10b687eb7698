//! How many payments separate each account from a flagged one, up to ten.

use std::ops::ControlFlow::{self, Break, Continue};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Job, Limit, Scope, Sums};

tidewater::row! { pub struct Payment { from: u64, to: u64, delta: i8 } }
tidewater::row! { pub struct Flag { account: u64, delta: i8 } }

/// What an account can know: that a flag is so many hops behind it, or that it pays another.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Fact {
    Within(u8),
    Pays(u64),
}

/// A change to a row of the output, or to a fact about some account.
type Step = ControlFlow<((u64, u8), i64), (u64, (Fact, i64))>;

pub fn job() -> Job {
    let job = Job::new("hops", dataflow).input::<Payment>("payments").input::<Flag>("flags");
    job.output::<(u64, u8)>(&["account", "hops"])
}

pub fn dataflow(scope: &Scope) {
    let (payments, flags) = (scope.input::<Payment>("payments"), scope.input::<Flag>("flags"));
    let payments = payments.map(|it| (it.from, (Fact::Pays(it.to), it.delta.into())));
    let flags = flags.map(|it| (it.account, (Fact::Within(0), it.delta.into())));
    let news = payments.concat(&flags);
    news.repeat("spread", Limit::AtMost(100), |news| news.by_key("facts", learn)).output();
}

/// Takes back what an account concluded before the news, and says what it concludes after.
fn learn(&account: &u64, facts: &mut Sums<Fact>, news: Vec<(Fact, i64)>) -> Vec<Step> {
    let mut changes = Sums::default();
    conclude(facts, -1, &mut changes);
    facts.extend(news);
    conclude(facts, 1, &mut changes);
    let step = |((payee, hops), delta)| match payee {
        None => Break(((account, hops), delta)),
        Some(payee) => Continue((payee, (Fact::Within(hops), delta))),
    };
    changes.into_iter().map(step).collect()
}

/// Counts the account's own distance (`None`), and the distance that it gives each payee.
fn conclude(facts: &Sums<Fact>, delta: i64, conclusions: &mut Sums<(Option<u64>, u8)>) {
    let Some(&Fact::Within(hops)) = facts.present().next() else { return };
    conclusions.add((None, hops), delta);
    for fact in facts.present() {
        if let (&Fact::Pays(payee), ..10) = (fact, hops) {
            conclusions.add((Some(payee), hops + 1), delta);
        }
    }
}

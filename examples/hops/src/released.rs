//! Opens the data folders of the released `hops`, which had one `Stream::reduce`. A new job needs none of this.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Scope, predecessor};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Fact {
    Within(u8),
    Pays(u64),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Conclusion {
    Row(u64, u8),
    Offer(u64, u8),
}

/// `((value, iterations), count)`.
type Trace<T> = Vec<((T, Vec<u32>), i64)>;

pub fn take_over(scope: &Scope) {
    let accounts = predecessor::drain::<u64, (Trace<Fact>, Trace<Conclusion>)>(scope, "facts");
    let facts = accounts.flat_map(|(account, (facts, _))| {
        facts.into_iter().map(move |((fact, _), count)| (account, fact, count))
    });
    let payments = facts.flat_map(|(account, fact, count)| match fact {
        Fact::Pays(payee) => Some(((account, payee), count)),
        Fact::Within(_) => None,
    });
    let flags = facts.flat_map(|(account, fact, count)| {
        matches!(fact, Fact::Within(0)).then_some(((account, 0u8), count))
    });
    let conclusions = accounts.flat_map(|(_, (_, conclusions))| conclusions);
    let rows = conclusions.flat_map(|((conclusion, _), count)| match conclusion {
        Conclusion::Row(account, hops) => Some(((account, hops), count)),
        Conclusion::Offer(..) => None,
    });
    predecessor::input("payments", &payments);
    predecessor::input("flags", &flags);
    predecessor::output("hops", &rows);
}

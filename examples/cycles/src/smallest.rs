//! The inner loop, written with an operator of our own so that it runs free.
//!
//! A minimum comes out the same in any order, so no hop needs to wait for the cluster. Each round
//! of each epoch has a graph of its own, so they may overlap. None of it is keyed state: a
//! checkpoint is taken between epochs, when no graph is in use.

use std::collections::{BTreeMap, HashMap};

use tidewater::{Limit, Stream, Time, Watch};

/// `(from, to)`.
pub type Link = (u64, u64);

/// `(account, some account upstream of it)`.
type Offer = (u64, u64);

struct Account {
    smallest: u64,
    payees: Vec<u64>,
}

/// This worker's accounts in one round.
#[derive(Default)]
struct Graph(HashMap<u64, Account>);

/// For each account of `links`, the smallest account from which it can be reached.
pub fn smallest_upstream(name: &str, links: &Stream<Link>) -> Stream<Offer> {
    let inner = links.scope().new_loop(name, Limit::Unlimited);
    let (feedback, offers) = inner.feedback::<Offer>();
    let entered = links.exchange(|link| link.0).enter(&inner);

    let mut graphs = BTreeMap::<Time, Graph>::new();
    let offers = offers.exchange(|offer| offer.0);
    let sent = entered.binary(&offers, name, Watch::Depth(1), move |links, offers, output, _| {
        for (capability, links) in links {
            let graph = graphs.entry(capability.time().truncated(1)).or_default();
            output.send(&capability, links.into_iter().map(|link| graph.link(link)).collect());
        }
        for (capability, mut offers) in offers.by_ref() {
            let graph = graphs.entry(capability.time().truncated(1)).or_default();
            offers.sort_unstable();
            output.send(&capability, offers.into_iter().flat_map(|it| graph.offer(it)).collect());
        }
        graphs.retain(|round, _| !offers.frontier().has_passed(round));
    });
    feedback.connect(&sent);

    // An account's answer is the best that it was ever offered, or else itself.
    let candidates = sent.leave().concat(&links.map(|(from, _)| (from, from)));
    candidates.by_key(name, |&account, (): &mut (), sorted| [(account, account.min(sorted[0]))])
}

impl Graph {
    fn link(&mut self, (from, to): Link) -> Offer {
        let payer = self.account(from);
        payer.payees.push(to);
        (to, payer.smallest)
    }

    fn offer(&mut self, (id, upstream): Offer) -> Vec<Offer> {
        let account = self.account(id);
        if upstream >= account.smallest {
            return Vec::new();
        }
        account.smallest = upstream;
        account.payees.iter().map(|&payee| (payee, upstream)).collect()
    }

    fn account(&mut self, id: u64) -> &mut Account {
        self.0.entry(id).or_insert(Account { smallest: id, payees: Vec::new() })
    }
}

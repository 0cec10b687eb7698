//! Finds a way round a broken link, for a node that could not otherwise serve its clients.
//!
//! A node needs the leader for everything, and the members of a generation for look-ups. If one of
//! those answers none of its pings, or it [shuns](Detours::shuns) their link, it *seeks* that node
//! through each of its neighbours in turn:
//!
//! ```text
//!  seeker ──hello──▶ neighbour ──hello──▶ sought
//!         ◀──hello──           ◀──hello──
//! ```
//!
//! Each end that gets the other's hello has the [`Router`] send by way of that neighbour. The seeker
//! goes on saying hello until a ping is answered over a link that it does not shun, and a detour
//! lapses without that. Pings and records take no detour, and a node that has had to seek the leader
//! gets no workers.
//!
//! **A detour is trusted no further than a connection.** It begins with the same hellos, which expose a
//! machine that has been resumed from a snapshot, and it ends with the connection that it runs over.
//! What was queued for it may cross the next connection, so neither the relay nor the far end takes
//! anything before another hello has. Whatever it carries has its sender's own credentials.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::{MAX_NODES, Member, NodeId};

use super::neighbourhood::Neighbourhood;
use super::router::{Router, Way};
use crate::context::Context;
use crate::protocol::{Body, Detour};

#[derive(Default)]
pub(crate) struct Detours {
    next_round: Duration,
    /// Since when no leader has been known to hear this node.
    out_of_touch_since: Option<Duration>,
    /// The leader that a neighbour has named since then.
    named_leader: Option<NodeId>,
    searches: BTreeMap<NodeId, Search>,
    /// Picks the neighbour whose turn it is.
    rounds: usize,
}

struct Search {
    /// The direct link has not been seen to work since then.
    since: Duration,
    /// The neighbour that last brought a hello back, and when.
    found: Option<(NodeId, Duration)>,
}

impl Detours {
    /// Sends what is due. The `needed` nodes are sought, and so is the leader if that is necessary.
    pub fn tick(&mut self, cx: &mut Context, needed: impl FnOnce(&Context) -> Vec<NodeId>) {
        if cx.ledger.reaches(cx.node()) {
            (self.out_of_touch_since, self.named_leader) = (None, None);
        } else {
            self.out_of_touch_since.get_or_insert(cx.now);
        }
        if cx.now < self.next_round || cx.ledger.cluster().is_none() {
            return;
        }
        self.next_round = cx.now + cx.config.heartbeat_interval;
        let (now, timeout) = (cx.now, cx.config.failure_timeout);
        let is_left_out = self.out_of_touch_since.is_some_and(|it| now >= it + cx.timings.left_out);
        let mut needed = needed(cx);
        needed.extend(cx.ledger.leader().or(self.named_leader).filter(|_| is_left_out));
        self.searches.retain(|node, it| needed.contains(node) || it.way(now, timeout).is_some());
        for node in needed.into_iter().filter(|&node| node != cx.node()) {
            self.searches.entry(node).or_insert(Search { since: now, found: None });
        }
        if is_left_out || !self.searches.is_empty() {
            self.send_round(cx, is_left_out);
        }
    }

    fn send_round(&mut self, cx: &mut Context, is_left_out: bool) {
        let neighbours = Neighbourhood::of(cx).neighbours();
        self.rounds += 1;
        let Some(&next) = neighbours.get(self.rounds % neighbours.len().max(1)) else { return };
        if is_left_out && cx.ledger.leader().is_none() {
            cx.send(next, Body::Detour(Detour::WhoLeads));
        }
        for (&node, search) in &self.searches {
            cx.send(node, Body::Ping { sent_micros: None });
            let timeout = cx.config.failure_timeout;
            let found = search.way(cx.now, timeout).filter(|&it| cx.ledger.is_poorly_linked(it));
            let found = found.or(search.way(cx.now, cx.timings.heartbeat_overdue));
            // A poor link is the last resort, and a sound way is still sought meanwhile.
            let is_worth_trying = match found {
                Some(via) => cx.ledger.is_poorly_linked(via) && !cx.ledger.is_poorly_linked(next),
                None => !cx.ledger.is_poorly_linked(next) || cx.now >= search.since + 2 * timeout,
            };
            for via in found.into_iter().chain(is_worth_trying.then_some(next)) {
                if via != node && cx.now >= search.since + timeout {
                    say_hello(cx, node, via, false);
                }
            }
        }
    }

    /// Whether the link to `node` is poor, and the job runs, and has a majority, without this node. Otherwise it
    /// may need this one, which a detour to the leader would keep from it: a poor link is better than none.
    pub fn shuns(cx: &Context, node: NodeId) -> bool {
        let (state, is_another) = (cx.state(), |it| it != cx.node() && cx.ledger.reaches(it));
        let voters = cx.ids().filter(|&it| state.membership().is_voter(it) && is_another(it));
        let works =
            |it: &Member| is_another(it.node) && state.incarnation(it.node) == Some(it.incarnation);
        let working = cx.generations().flat_map(|record| &record.members).filter(|it| works(it));
        cx.ledger.is_poorly_linked(node)
            && voters.count() >= cx.majority()
            && (working.count() >= cx.majority()
                || cx.generations().any(|record| record.members.iter().all(works)))
    }

    /// Something has crossed the direct link to `node`. That is no reason to go back to a poor one.
    pub fn link_works(&mut self, cx: &Context, node: NodeId, router: &mut Router) {
        if !Detours::shuns(cx, node) && self.searches.remove(&node).is_some() {
            router.end_detour_to(node);
        }
    }

    /// The nodes that have had to seek this one.
    pub fn seekers(&self, router: &Router) -> Vec<NodeId> {
        router.detoured().filter(|node| !self.searches.contains_key(node)).collect()
    }

    pub fn receive(&mut self, cx: &mut Context, router: &mut Router, via: NodeId, message: Detour) {
        match message {
            Detour::WhoLeads => {
                if let Some(leader) = cx.ledger.leader() {
                    cx.send(via, Body::Detour(Detour::Leads(leader)));
                }
            }
            Detour::Leads(leader) if leader.0 < MAX_NODES => self.named_leader = Some(leader),
            Detour::Leads(_) => {}
            // The far end takes this node's word for who sent it.
            Detour::Hello { from, to, is_reply, .. } if from == via => {
                // Losses on such a link would be held against this node, however sound it is. Only the seeker can
                // know that there is no other way.
                let is_poor = cx.ledger.is_poorly_linked(if is_reply { from } else { to });
                if to != cx.node() && cx.state().membership().contains(to) && !is_poor {
                    router.note_hello(via, from, to);
                    cx.send(to, Body::Detour(message));
                }
            }
            Detour::Hello { from, to, is_reply, hello } => {
                cx.ledger_is_due = true;
                if to != cx.node() || !cx.ledger.hear_relayed_hello(from, &hello, cx.now) {
                    return;
                }
                router.note_hello(via, from, to);
                let is_worse = |search: &Search| {
                    let way = search.way(cx.now, cx.timings.heartbeat_overdue);
                    cx.ledger.is_poorly_linked(via)
                        && way.is_some_and(|it| !cx.ledger.is_poorly_linked(it))
                };
                if is_reply && self.searches.get(&from).is_none_or(is_worse) {
                    return;
                }
                // Two followers' ledgers do without each other, and their fragments would load the relay.
                let carries_ledger = cx.ledger.leader().is_none_or(|it| it == from || it == to);
                let until = cx.now + cx.config.failure_timeout;
                router.detour(from, Way { relay: via, until, carries_ledger });
                match self.searches.get_mut(&from).filter(|_| is_reply) {
                    Some(search) => search.found = Some((via, cx.now)),
                    None => say_hello(cx, from, via, true),
                }
            }
        }
    }
}

impl Search {
    /// The neighbour that has brought a hello back `within` this time.
    fn way(&self, now: Duration, within: Duration) -> Option<NodeId> {
        self.found.filter(|&(_, at)| now < at + within).map(|(via, _)| via)
    }
}

fn say_hello(cx: &mut Context, to: NodeId, via: NodeId, is_reply: bool) {
    let hello = cx.ledger.hello(to).into();
    cx.send(via, Body::Detour(Detour::Hello { from: cx.node(), to, is_reply, hello }));
}

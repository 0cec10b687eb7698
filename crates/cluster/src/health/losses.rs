//! Finds the links of this node that only half work: they lose packets, or keep breaking.
//!
//! Pings get through such a link, and records do not. Being late proves nothing, since a link that is
//! merely busy is late too. Nor does loss, which a link may bear well. So the driver counts the packets
//! that each link loses, a link that loses some is probed, and it *stalls* once its losses have held it
//! up in round after round. The leader holds that against [the other links](super::poor_links).
//!
//! A quiet link shows little, so probes carry *ballast* in place of records in two cases. A link that
//! stalled under load must not pass for mended merely because it has been relieved of it. And a link
//! that another is held against must not pass for sound because it has had few packets to lose.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_ledger::{Incarnation, NodeId};

use super::chance::{Sample, loss_of_best};
use crate::context::Context;
use crate::overlay::Neighbourhood;
use crate::protocol::{Body, LinkLoss, Loss};
use crate::timing::{LATE_PROBE, LOSS_ROUND};

const ROUNDS_KEPT: usize = 16;
/// So many bad rounds make a stall. One outage has fewer, since TCP resends ever more seldom.
const BAD_ROUNDS_TO_STALL: u32 = 6;
/// A connection that breaks counts as so many bad rounds, and as this much loss.
const BAD_ROUNDS_PER_BREAK: u32 = 2;
const LOSS_PER_BREAK: Loss = Loss::percent(5);
/// A round counts as no more packets than this, so that one burst does not hide all that follows.
const MOST_PACKETS_A_ROUND: f64 = 50.0;
/// So few in one round are no burst, however clean the other rounds are.
const LOSSES_IN_NO_BURST: f64 = 2.0;
/// A full queue hits now one link and now another, and none for so many rounds running.
const ROUNDS_TO_LAST: u32 = 20;
/// Ballast would only clog a link that is plainly still losing packets.
const CLEAN_ROUNDS_BEFORE_BALLAST: usize = 4;
/// The ballast of one round: for one link, and for all of a node's.
const LINK_BALLAST_BYTES: usize = 60 << 10;
const NODE_BALLAST_BYTES: usize = 512 << 10;

#[derive(Default)]
pub(crate) struct Losses {
    round_began: Duration,
    links: BTreeMap<NodeId, Link>,
    /// As of the last round.
    usual: Option<Loss>,
    poor: Vec<NodeId>,
}

#[derive(Default)]
struct Link {
    /// The peer's run. What happened to an earlier one is not the link's fault.
    incarnation: Option<Incarnation>,
    current: Round,
    /// The latest first.
    past: VecDeque<Round>,
    stalls: bool,
    /// For how many rounds running its steady loss has dwarfed the usual.
    lossy_rounds: u32,
}

#[derive(Clone, Copy, Default)]
struct Round {
    sent: u64,
    lost: u64,
    has_broken: bool,
    /// Whether a probe was sent, and has not been answered in time.
    is_late: bool,
    /// Whether other bytes crossed it late. Under load they show the waits that one probe misses.
    was_backed_up: bool,
}

impl Losses {
    pub fn count_packets(&mut self, peer: NodeId, sent: u64, lost: u64) {
        let round = &mut self.links.entry(peer).or_default().current;
        (round.sent, round.lost) = (round.sent + sent, round.lost + lost);
    }

    pub fn connection_broke(&mut self, peer: NodeId) {
        self.links.entry(peer).or_default().current.has_broken = true;
    }

    pub(super) fn link_is_backed_up(&mut self, peer: NodeId) {
        self.links.entry(peer).and_modify(|link| link.current.was_backed_up = true);
    }

    pub(super) fn answered(&mut self, peer: NodeId, sent_micros: u64, now: Duration) {
        if now <= Duration::from_micros(sent_micros) + LATE_PROBE {
            self.links.entry(peer).and_modify(|link| link.current.is_late = false);
        }
    }

    /// Ends the round and begins the next, if that is due.
    pub(super) fn tick(&mut self, cx: &mut Context) {
        if cx.now < self.round_began + LOSS_ROUND {
            return;
        }
        self.round_began = cx.now;
        for (&peer, link) in &mut self.links {
            let incarnation = cx.state().incarnation(peer);
            if link.incarnation != incarnation {
                *link = Link { incarnation, ..Link::default() };
            }
            link.end_round();
        }
        self.links.retain(|_, link| !link.is_idle());
        self.judge(cx);
        self.probe(cx);
    }

    fn probe(&mut self, cx: &mut Context) {
        let is_suspect = |&(&peer, link): &(&NodeId, &Link)| {
            link.is_suspect() && cx.state().membership().contains(peer)
        };
        let (mut has_ballast, mut worst) = (BTreeMap::new(), Loss::NONE);
        for (&peer, link) in self.links.iter().filter(is_suspect) {
            let is_relieved = runs_without_an_end(cx, peer);
            has_ballast.insert(peer, is_relieved && link.seems_mended());
            // Beside links that have gone quiet it comes to pass for the usual, and would get records again.
            let is_plain = self.usual.is_none_or(|usual| link.loss().dwarfs(usual));
            worst = if is_relieved && is_plain { worst } else { worst.max(link.loss()) };
        }
        if worst.dwarfs(Loss::NONE) {
            let is_untried = |peer: &NodeId| {
                let link = self.links.get(peer);
                link.is_none_or(|it| it.has_little_traffic() && it.loss().times(2) < worst)
            };
            let neighbours = Neighbourhood::of(cx).neighbours().into_iter();
            // A lossy leader may not reach the very nodes that would show it up.
            has_ballast.extend(neighbours.filter(is_untried).map(|it| (it, self.is_up(cx, it))));
        }
        let bytes = LINK_BALLAST_BYTES.min(NODE_BALLAST_BYTES / cx.voters().max(1) as usize);
        for (peer, has_ballast) in has_ballast {
            self.links.entry(peer).or_default().current.is_late = true;
            let ballast = vec![0; if has_ballast { bytes } else { 0 }];
            cx.send(peer, Body::Probe { sent_micros: cx.now.as_micros() as u64, ballast });
        }
    }

    /// The loss at which this node reaches a majority, unless it reaches none.
    pub(super) fn usual(&self) -> Option<Loss> {
        self.usual
    }

    /// For the leader. A link that is left out loses next to nothing.
    pub(super) fn report(&self) -> Vec<LinkLoss> {
        let report = |(&peer, link): (&NodeId, &Link)| LinkLoss {
            peer,
            loss: link.loss(),
            steady_loss: link.steady_loss(),
            packets: link.sample().sent as u16,
            stalls: link.stalls,
            has_lasted: link.lossy_rounds >= ROUNDS_TO_LAST,
        };
        self.links.iter().map(report).filter(|it| it.loss >= Loss::NOTABLE).collect()
    }

    /// Whether this node would do without `peer`, since it reaches a majority over far better links.
    pub(super) fn is_poor(&self, peer: NodeId) -> bool {
        self.poor.contains(&peer)
    }

    fn judge(&mut self, cx: &mut Context) {
        let is_voter = |node: NodeId| cx.state().membership().is_voter(node);
        let stalling = || self.links.iter().filter(|&(&peer, link)| link.stalls && is_voter(peer));
        let sound = (cx.voters() as usize).saturating_sub(stalling().count());
        self.usual = self.loss_to_a_majority(cx);
        let is_poor = |link: &Link| {
            self.usual.is_some_and(|usual| link.sample().stands_out(usual, self.links.len()))
        };
        // Once one such link has stalled, the others need not each prove it.
        let has_stalled = stalling().any(|(_, link)| is_poor(link));
        let poor = self.links.iter().filter(|(_, link)| has_stalled && is_poor(link));
        self.poor = poor.map(|(&peer, _)| peer).collect();
        cx.ledger.set_poorly_linked(&self.poor);
        // A node that is rebuilding its fragments has little time to lead.
        let is_rebuilding = cx.ledger.incarnation().is_some() && !cx.ledger.is_whole();
        cx.ledger.set_stands_last(sound < cx.majority() || is_rebuilding);
        for link in self.links.values_mut() {
            let is_lossy = self.usual.is_some_and(|usual| link.steady_loss().dwarfs(usual));
            link.lossy_rounds = if is_lossy { link.lossy_rounds.saturating_add(1) } else { 0 };
        }
    }

    /// This node may be in touch with nodes that the leader is not.
    fn is_up(&self, cx: &Context, peer: NodeId) -> bool {
        cx.ledger.reaches(peer) || self.links.get(&peer).is_some_and(Link::is_in_use)
    }

    /// In a large cluster only the links to its neighbours are sure to be used, and a lossy minority may
    /// be most of those, so a quarter of them stands for a majority.
    fn loss_to_a_majority(&self, cx: &Context) -> Option<Loss> {
        let (near, link) = (Neighbourhood::of(cx), |node| self.links.get(&node));
        let neighbours = near.neighbours();
        let enough = if near.has_relays() { neighbours.len() / 4 + 1 } else { cx.majority() };
        let sample = |node| link(node).map(Link::sample).unwrap_or_default();
        let samples = neighbours.into_iter().filter(|&it| self.is_up(cx, it)).map(sample).collect();
        // This node is one of that majority.
        if enough == 1 { Some(Loss::NONE) } else { loss_of_best(enough - 1, samples) }
    }
}

/// Whether the job is running, but not on both ends of the link to `peer`.
fn runs_without_an_end(cx: &Context, peer: NodeId) -> bool {
    let members = || cx.generations().flat_map(|record| &record.members).map(|it| it.node);
    members().next().is_some() && members().filter(|&it| it == peer || it == cx.node()).count() < 2
}

impl Round {
    fn sample(&self) -> Sample {
        let weight =
            if self.sent == 0 { 0.0 } else { (MOST_PACKETS_A_ROUND / self.sent as f64).min(1.0) };
        Sample { sent: weight * self.sent as f64, lost: weight * self.lost as f64 }
    }

    /// A link that loses a fifth of its packets holds them up, whatever became of the one probe.
    fn badness(&self) -> u32 {
        let is_heavy = self.lost > 1 && 5 * self.lost >= self.sent;
        let is_bad = is_heavy || ((self.is_late || self.was_backed_up) && self.lost > 0);
        if self.has_broken { BAD_ROUNDS_PER_BREAK } else { is_bad.into() }
    }
}

impl Link {
    fn end_round(&mut self) {
        self.past.push_front(std::mem::take(&mut self.current));
        self.past.truncate(ROUNDS_KEPT);
        self.stalls |= self.past.iter().map(Round::badness).sum::<u32>() >= BAD_ROUNDS_TO_STALL;
        self.stalls &= self.loss() >= Loss::NOTABLE;
    }

    fn sample(&self) -> Sample {
        self.sample_with_at_most(f64::INFINITY)
    }

    /// A full queue drops packets in bursts, and a damaged link does so in round after round. So here no
    /// round counts as worse than the last of those that could make a stall.
    fn steady_loss(&self) -> Loss {
        let mut losses = Vec::from_iter(self.past.iter().map(|round| round.sample().lost));
        losses.sort_by(|one, other| other.total_cmp(one));
        let most = losses.get(BAD_ROUNDS_TO_STALL as usize - 1).copied().unwrap_or_default();
        self.sample_with_at_most(most.max(LOSSES_IN_NO_BURST)).loss()
    }

    fn sample_with_at_most(&self, lost_a_round: f64) -> Sample {
        let rounds = || self.past.iter().map(Round::sample);
        let sent: f64 = rounds().map(|it| it.sent).sum();
        let lost = rounds().map(|it| it.lost.min(lost_a_round)).sum();
        let breaks = self.past.iter().filter(|round| round.has_broken).count();
        let (counted, of_breaks) = (Sample { sent, lost }, LOSS_PER_BREAK.times(breaks as u16));
        let packets = sent.max(breaks as f64 * MOST_PACKETS_A_ROUND);
        if of_breaks > counted.loss() { Sample::of(packets as u16, of_breaks) } else { counted }
    }

    fn loss(&self) -> Loss {
        self.sample().loss()
    }

    /// One mishap is not worth a probe.
    fn is_suspect(&self) -> bool {
        let has_many = self.past.iter().map(|round| round.lost).sum::<u64>() > 1;
        self.stalls || (has_many && self.loss() >= Loss::NOTABLE)
    }

    fn seems_mended(&self) -> bool {
        let is_clean = |round: &Round| round.lost == 0 && !round.has_broken && !round.is_late;
        self.stalls && self.past.iter().take(CLEAN_ROUNDS_BEFORE_BALLAST).all(is_clean)
    }

    /// A probe that is late may still be on its way, with its ballast.
    fn has_little_traffic(&self) -> bool {
        self.past.front().is_none_or(|it| !it.is_late && (it.sent as f64) < MOST_PACKETS_A_ROUND)
    }

    fn is_in_use(&self) -> bool {
        self.past.iter().take(2).any(|round| round.sent > round.lost)
    }

    fn is_idle(&self) -> bool {
        self.past.len() == ROUNDS_KEPT && self.past.iter().all(|it| it.sent == 0 && !it.has_broken)
    }
}

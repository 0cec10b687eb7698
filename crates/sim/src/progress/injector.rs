//! Plants a [`Bug`] in a running cluster from outside, by tapping each rank's link to its parent.
//!
//! ```text
//!   rank ◀── near link ──▶ tap: cut, hold, release ◀── far link, over the network ──▶ parent
//! ```
//!
//! A tap ends the link on both sides, so it can split and hold back what passes without losing
//! any of it. Whatever then goes wrong is the doing of the bug, and not of a broken link.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::BorshDeserialize;
use fastrand::Rng;
use tidewater_dataflow::{Totals, Wire};
use tidewater_progress::reliable::{Endpoint, Packet};
use tidewater_progress::{Body, Deltas, Generation, Message, Rank, Report, Tree};

use super::bugs::{Bug, Piece};
use super::event::{Envelope, Event, EventQueue};

use super::scenario::{GENERATION, Scenario};

pub struct Injector {
    bug: Bug,
    random: Rng,
    /// A late piece is held for between one of these and a hundred or so.
    delay: Duration,
    tick: Duration,
    /// At every rank but the root.
    taps: BTreeMap<Rank, Tap>,
    /// What is to go over the network.
    posted: Vec<Envelope>,
}

#[derive(Default)]
struct Tap {
    parent: Rank,
    near: Endpoint<Body<Totals>>,
    far: Endpoint<Body<Totals>>,
    repair_is_due: bool,
    /// When the last piece in each lane of each route is to be released.
    lanes: BTreeMap<(Rank, u64), Duration>,
    /// The rank whose link carries this one's reports: itself, unless it has been given another.
    via: Rank,
    /// The sum of the reports that have passed.
    running: Deltas,
}

impl Injector {
    pub fn new(bug: Bug, scenario: &Scenario, random: Rng) -> Self {
        let ranks = scenario.machines.len() as u32;
        let tree = Tree::with_max_fan_in(ranks, scenario.pacing.fan_in);
        let tap =
            |rank| Some((rank, Tap { parent: tree.parent(rank)?, via: rank, ..Tap::default() }));
        Self {
            taps: (0..ranks).map(Rank).filter_map(tap).collect(),
            delay: scenario.conditions.latency + scenario.pacing.report_gap,
            tick: scenario.pacing.tick,
            posted: Vec::new(),
            bug,
            random,
        }
    }

    /// Takes a packet that an engine has sent. Returns what goes over the network.
    pub fn leaving(&mut self, envelope: Envelope, events: &mut EventQueue) -> Vec<Envelope> {
        let Some(packet) = self.tapped(envelope.from, envelope.to, &envelope) else {
            return vec![envelope];
        };
        let (rank, tap) = (envelope.from, self.tap(envelope.from));
        let received = tap.near.receive(packet);
        events.hand_over(wrap(tap.parent, rank, tap.near.acknowledge()));
        received.delivered.into_iter().for_each(|body| self.tamper(rank, body, events));
        Vec::new()
    }

    /// Takes an event on the wire. Returns what goes over the network.
    pub fn handle(&mut self, event: Event, events: &mut EventQueue) -> Vec<Envelope> {
        match event {
            Event::Arrive(envelope) => self.arriving(envelope, events),
            Event::Release(rank, body @ Body::Advance(_)) => {
                let tap = self.tap(rank);
                events.hand_over(wrap(tap.parent, rank, tap.near.send(body)));
            }
            Event::Release(rank, body) => {
                let packet = self.tap(rank).far.send(body);
                self.post(rank, [packet], events);
            }
            Event::Repair(rank) => {
                self.tap(rank).repair_is_due = false;
                let packet = self.tap(rank).far.tick();
                self.post(rank, packet, events);
            }
            Event::On(..) => unreachable!("machines action for themselves"),
        }
        std::mem::take(&mut self.posted)
    }

    fn arriving(&mut self, mut envelope: Envelope, events: &mut EventQueue) {
        if self.bug == Bug::NoFence {
            relabel(&mut envelope, GENERATION);
        }
        let Some(packet) = self.tapped(envelope.to, envelope.from, &envelope) else {
            return events.hand_over(envelope);
        };
        let received = self.tap(envelope.to).far.receive(packet);
        self.post(envelope.to, received.replies, events);
        received.delivered.into_iter().for_each(|body| self.tamper(envelope.to, body, events));
    }

    fn tamper(&mut self, rank: Rank, body: Body<Totals>, events: &mut EventQueue) {
        let (via, pieces) = match body {
            Body::Advance(advance) => (rank, self.bug.cut_advance(advance, &mut self.random)),
            Body::Report(report) if matches!(self.bug, Bug::ReorderReports | Bug::Reparent) => {
                let lane = (self.bug == Bug::Reparent).then_some(0);
                let whole = Piece { body: Body::Report(report), lane, late: self.random.bool() };
                (self.route(rank), vec![whole])
            }
            Body::Report(Report { deltas, totals }) => {
                // Totals go ahead, which is safe, so that a bug is caught by its effect on counts.
                let totals = Report { totals, ..Report::default() };
                events.after(Duration::ZERO, Event::Release(rank, Body::Report(totals)));

                let deltas = self.clamp(rank, deltas);
                (rank, self.bug.cut_deltas(deltas, &mut self.random))
            }
        };
        for Piece { body, lane, late } in pieces {
            let mut due = events.now() + self.delay * (u32::from(late) << self.random.u8(..8));
            if let Some(lane) = lane {
                let last = self.tap(rank).lanes.entry((via, lane)).or_default();
                due = due.max(*last);
                *last = due;
            }
            events.at(due, Event::Release(via, body));
        }
    }

    fn route(&mut self, rank: Rank) -> Rank {
        if self.bug == Bug::Reparent && self.random.bool() {
            self.tap(rank).via = Rank(self.random.u32(1..=self.taps.len() as u32));
        }
        self.tap(rank).via
    }

    fn clamp(&mut self, rank: Rank, deltas: Deltas) -> Deltas {
        if self.bug != Bug::ClampNegatives {
            return deltas;
        }
        let (running, mut clamped) = (&mut self.tap(rank).running, Deltas::default());
        for (at, delta) in deltas {
            // Inputs start above zero, and are outside every loop.
            let floor = if at.time.depth() == 0 { i64::MIN } else { -running.get(&at) };
            clamped.add(at.location, at.time, delta.max(floor));
        }
        running.merge(clamped.clone());
        clamped
    }

    fn post(
        &mut self,
        rank: Rank,
        packets: impl IntoIterator<Item = Packet<Body<Totals>>>,
        events: &mut EventQueue,
    ) {
        let tap = self.taps.get_mut(&rank).expect("the rank is tapped");
        self.posted.extend(packets.into_iter().map(|packet| wrap(rank, tap.parent, packet)));
        if !tap.far.is_quiet() && !std::mem::replace(&mut tap.repair_is_due, true) {
            events.after(self.tick, Event::Repair(rank));
        }
    }

    /// The link's packet in `envelope`, if that is progress between `child` and its `parent`.
    fn tapped(
        &self,
        child: Rank,
        parent: Rank,
        envelope: &Envelope,
    ) -> Option<Packet<Body<Totals>>> {
        self.taps.get(&child).filter(|tap| tap.parent == parent)?;
        match Wire::try_from_slice(&envelope.packet) {
            Ok(Wire::Progress(Message { generation: GENERATION, packet })) => Some(packet),
            _ => None,
        }
    }

    fn tap(&mut self, rank: Rank) -> &mut Tap {
        self.taps.get_mut(&rank).expect("the rank is tapped")
    }
}

fn wrap(from: Rank, to: Rank, packet: Packet<Body<Totals>>) -> Envelope {
    let wire = Wire::Progress(Message { generation: GENERATION, packet });
    Envelope { from, to, packet: borsh::to_vec(&wire).expect("memory takes any bytes").into() }
}

fn relabel(envelope: &mut Envelope, as_from: Generation) {
    let mut wire = Wire::try_from_slice(&envelope.packet).expect("an engine wrote this");
    let (Wire::Progress(Message { generation, .. }) | Wire::Frames(generation, _)) = &mut wire;
    *generation = as_from;
    envelope.packet = borsh::to_vec(&wire).expect("memory takes any bytes").into();
}

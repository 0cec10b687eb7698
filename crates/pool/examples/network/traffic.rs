//! A dataflow that computes nothing, and only sends what an epoch of a graph job would.

use tidewater_dataflow::{Limit, Notificator, Scope, Time, Watch};

/// The traffic of one epoch.
#[derive(Clone, Copy)]
pub struct Traffic {
    /// How many times everything waits for the frontier.
    pub phases: u32,
    /// Records that each worker starts in each phase.
    pub records: u32,
    /// The hops that each of those makes.
    pub hops: u32,
    /// Records that make 40 hops, started in the first phase, in the whole cluster.
    pub deep: u32,
    /// Whether every hop waits for the frontier too.
    pub lock_step: bool,
}

/// A key to route by, the hops left, and padding up to the size of a graph job's message.
type Token = (u64, u32, [u8; 12]);

pub fn build(scope: &Scope, traffic: Traffic) {
    let phases = scope.new_loop("phases", Limit::Unlimited);
    let hops = phases.new_loop("hops", Limit::Unlimited);
    let (feedback, arrived) = hops.feedback::<Token>();
    let watch = if traffic.lock_step { Watch::Exact } else { Watch::Depth(1) };
    let mut operator = hops.operator("relay");
    let mut closes = operator.input(&scope.epochs().enter(&phases).enter(&hops), Watch::Nothing);
    let mut tokens = operator.input(&arrived, watch);
    let (mut output, sent) = operator.output();
    feedback.connect(&sent.exchange(|token: &Token| token.0));

    let deep = (traffic.deep + scope.worker().0) / scope.workers();
    let (mut next_phase, mut waiting) = (None, Notificator::<Vec<Token>>::default());
    let start = |count, hops: u32| (0..count).map(move |_| (fastrand::u64(..), hops - 1, [0; 12]));
    let onward = |batch: Vec<Token>| {
        let unfinished = batch.into_iter().filter(|token| token.1 > 0);
        unfinished.map(|(_, left, padding)| (fastrand::u64(..), left - 1, padding)).collect()
    };
    operator.build(move |_| {
        for (capability, batch) in &mut tokens {
            match traffic.lock_step {
                true => waiting.at(capability).extend(batch),
                false => output.send(&capability, onward(batch)),
            }
        }
        let frontier = tokens.frontier();
        while let Some((capability, batch)) = waiting.next_passed(&[&frontier]) {
            output.send(&capability, onward(batch));
        }
        let due = closes.next().map(|(capability, _)| capability).or_else(|| {
            next_phase.take_if(|next: &mut tidewater_dataflow::Capability| {
                frontier.has_passed(&Time::at(next.epoch(), [next.time().iterations()[0] - 1]))
            })
        });
        if let Some(capability) = due {
            let phase = capability.time().iterations()[0];
            let deep = start(if phase == 0 { deep } else { 0 }, 40);
            output.send(&capability, start(traffic.records, traffic.hops).chain(deep).collect());
            let next = Time::at(capability.epoch(), [phase + 1, 0]);
            next_phase = (phase + 1 < traffic.phases).then(|| capability.delayed(next));
        }
    });
}

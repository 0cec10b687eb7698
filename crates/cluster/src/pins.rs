//! Pins the bytes of the messages between nodes to `pins/messages.txt`. See `docs/formats.md`.

#[path = "../../ledger/src/pins/samples.rs"]
mod samples;

use crate::placement::Plan;
use crate::protocol::Message;

#[test]
fn messages_are_pinned() {
    let mut samples = samples::samples::<Message>(&[]);
    // The ledger pins its own, so one of them will do here.
    samples.retain(|it| {
        let text = format!("{:?}", it.value);
        !text.contains("Ledger(") || text.contains("Propose([Tick])")
    });
    samples::assert_messages_pinned(&samples);
}

/// The ledger stores a generation's plan as bytes, so its own pins do not cover that.
#[test]
fn released_plans_can_be_read() {
    for cause in 0..6u8 {
        let format_15 = (7u64, vec![(1u32, cause)], "why", vec![(2u32, 3u32)], true);
        let plan = Plan::decode(&borsh::to_vec(&format_15).unwrap());
        let plan = plan.expect("users' logs hold such plans, so a new field must be optional");
        assert_eq!((plan.live_from.0, plan.blamed[0].1 as u8, &*plan.reason), (7, cause, "why"));
    }
}

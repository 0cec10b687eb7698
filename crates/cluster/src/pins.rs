//! Pins the bytes of the messages between nodes to `pins/messages.txt`. See `docs/formats.md`.

#[path = "../../ledger/src/pins/samples.rs"]
mod samples;

use crate::protocol::Message;

#[test]
fn messages_are_pinned() {
    let mut samples = samples::samples::<Message>(&[]);
    // The ledger pins its own, so one of them will do here.
    samples.retain(|it| {
        let text = format!("{:?}", it.value);
        !text.contains("Ledger(") || text.contains("Propose([Tick])")
    });
    let advice = "Raise `WIRE_FORMAT`, unless that has been done since the last release.";
    samples::assert_pinned("messages.txt", &samples, advice);
}

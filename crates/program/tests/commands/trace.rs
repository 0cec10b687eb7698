//! `trace`, on a cluster's real traces.

use crate::desk::{Desk, assert_fails, succeeded};

#[test]
fn an_epoch_is_traced_from_its_request_to_its_announcement_and_again_from_a_file() {
    let desk = Desk::new();
    succeeded(&desk.pipe("replay - --to NODES --json", &crate::star(0, 0..6)));
    let live = desk.run("trace --to NODES --epoch 3 --save saved.trace");
    let report = String::from_utf8(live.stdout).unwrap();
    assert!(report.starts_with("epoch 3 took") && report.contains("of 2 nodes"), "{report}");
    let mut path = report.split("\n\n").find(|it| it.contains("critical path")).unwrap();
    for step in ["write to disk: log", "complete", "write to disk: log", "announced"] {
        path = path.split_once(step).unwrap_or_else(|| panic!("no `{step}` in {report}")).1;
    }
    assert_eq!(desk.run("trace saved.trace").stdout, report.as_bytes());

    let events = succeeded(&desk.run("trace saved.trace --events"));
    for label in ["parse", "close", "fragment", "append", "records", "report", "advance", "step"] {
        assert!(events.iter().any(|it| it["label"] == label), "no `{label}` was traced");
    }
    assert_fails(&desk.run("trace saved.trace --epoch 4"), "no such trace");
    desk.write("notes.txt", "not a trace");
    assert_fails(&desk.run("trace notes.txt"), "cannot read notes.txt as a trace");
}

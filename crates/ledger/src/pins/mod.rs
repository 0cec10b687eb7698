//! Tests that pin the bytes of commands, snapshots and messages to the files in `pins/`.
//!
//! The files of a released format are never written again. See `docs/formats.md`.

mod samples;

use self::samples::{assert_messages_pinned, assert_pinned, samples, unhex};
use crate::format::write_header;
use crate::position::Position;
use crate::state::{Command, apply, fit_for_log};
use crate::{Config, FORMAT, Message, OLDEST_FORMAT, State};

/// The latest format that users may have on their disks. A release sets this to `FORMAT`.
const RELEASED: u32 = 19;

fn released(format: u32, name: &str) -> String {
    std::fs::read_to_string(format!("{}/pins/{format}/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

#[test]
fn released_commands_keep_their_bytes() {
    for format in OLDEST_FORMAT..=RELEASED {
        for line in released(format, "commands.txt").lines() {
            let (hex, text) = line.split_once(' ').unwrap();
            let read = borsh::from_slice::<Command>(&unhex(hex)).ok();
            assert_eq!(
                read.map(|it| (format!("{it:?}"), it.format(), borsh::to_vec(&it).unwrap())),
                Some((text.to_owned(), format, unhex(hex))),
                "Users' logs hold this command. Put it back, and add another with a new tag. If you \
                 only renamed something, rename it in pins/{format}/commands.txt too."
            );
        }
    }
}

#[test]
fn every_command_is_pinned_under_the_format_that_brought_it() {
    let (old, new): (Vec<_>, _) =
        samples::<Command>(&[]).into_iter().partition(|it| it.value.format() <= RELEASED);
    for sample in old {
        let format = sample.value.format();
        assert!(
            released(format, "commands.txt").contains(&sample.line),
            "Builds of format {format} cannot read {:?}. Give it an arm in `Command::format` or \
             `Action::format`, with a format that is not released yet.",
            sample.value
        );
    }
    assert!(
        new.iter().all(|it| it.value.format() == FORMAT),
        "A command's format is beyond `FORMAT`."
    );
    if FORMAT > RELEASED {
        let advice = "This format is not released, so its commands may still change.";
        assert_pinned(&format!("{FORMAT}/commands.txt"), &new, advice);
    }
}

#[test]
fn released_snapshots_can_be_read() {
    for format in OLDEST_FORMAT..=RELEASED {
        for line in released(format, "snapshots.txt").lines() {
            let hex = line.split(' ').next().unwrap();
            assert!(
                borsh::from_slice::<State>(&unhex(hex)).is_ok(),
                "A snapshot of format {format} can no longer be read. Put what is new in a section."
            );
        }
    }
}

/// A node of the last release may be sent one, until the format has risen.
#[test]
fn snapshots_of_the_last_release_are_written_as_it_wrote_them() {
    for line in released(RELEASED, "snapshots.txt").lines() {
        let bytes = unhex(line.split(' ').next().unwrap());
        let state: State = borsh::from_slice(&bytes).unwrap();
        assert!(borsh::to_vec(&state).unwrap() == bytes, "Put what is new in a section.");
    }
}

/// Each line has an entry, and the snapshot that the released build took after it. Nodes take their
/// snapshots at different entries, so to read any of them must come to the same as to replay up to it.
#[test]
fn released_commands_do_what_they_did() {
    let mut replayed = State::new(3);
    for (index, line) in (1..).zip(released(15, "history.txt").lines()) {
        let (entry, snapshot) = line.split_once(' ').map(|(a, b)| (unhex(a), unhex(b))).unwrap();
        let commands = Command::all_in(&entry).unwrap();
        apply(&mut replayed, Position { term: 1, index }, &entry, commands.clone());
        assert_eq!(
            borsh::from_slice(&snapshot).ok().as_ref(),
            Some(&replayed),
            "After {commands:?}, a node that reads an old snapshot (left) would differ from one that \
             replays the old log (right). Leave that command as it was, and add another."
        );
        let written = borsh::to_vec(&replayed).unwrap();
        let mut both =
            [borsh::from_slice(&written).expect("the decoder mirrors `State`"), replayed.clone()];
        for state in &mut both {
            apply(
                state,
                Position { term: 1, index: index + 1 },
                &[],
                vec![Command::UseFormat(FORMAT)],
            );
        }
        assert_eq!(both[0], both[1], "A snapshot that this build writes loses something.");
    }
}

#[test]
fn this_builds_snapshots_are_pinned() {
    let mut header = Vec::new();
    write_header(&FORMAT, &mut header).unwrap();
    let mut samples = samples::<State>(&header);
    // Their texts are long and much alike, so one will do.
    samples[1..].iter_mut().for_each(|it| it.line.truncate(it.line.find(' ').unwrap()));
    if FORMAT > RELEASED {
        let advice = "This format is not released, so its snapshots may still change.";
        assert_pinned(&format!("{FORMAT}/snapshots.txt"), &samples, advice);
    } else {
        let pinned = released(FORMAT, "snapshots.txt");
        assert!(
            samples.iter().map(|it| &it.line).eq(pinned.lines()),
            "Format {FORMAT} is released. Raise `FORMAT` before you change the state."
        );
    }
}

#[test]
fn messages_are_pinned() {
    let mut samples = samples::<Message>(&[]);
    // Commands have files of their own, so one will do here.
    samples.retain(|it| !it.line.contains("Propose") || it.line.contains("Propose([Tick])"));
    assert_messages_pinned(&samples);
}

#[test]
fn a_leader_raises_the_format_only_once_its_build_has_passed_its_trial() {
    let (raise, mut cases) = (Command::UseFormat(FORMAT), std::collections::BTreeSet::new());
    let mut has_risen = false;
    for line in released(15, "history.txt").lines() {
        let state: State = borsh::from_slice(&unhex(line.split_once(' ').unwrap().1)).unwrap();
        let case = (state.builds().current == crate::Build(12), state.builds().is_on_trial());
        // The command that raises the format stands here for any that is new in it.
        let config = Config { build: crate::Build(12), ..Config::new(crate::NodeId(0), 3) };
        let logged = fit_for_log(&state, vec![Command::Tick, raise.clone()], &config);
        assert_eq!(logged, [Command::Tick], "no generation has loaded the checkpoint");
        if let Some(record) = state.generation(0).filter(|it| !it.members.is_empty()) {
            let action = crate::state::Action::Build(crate::BuildStep::TookOver(record.generation));
            let loaded =
                Command::Request { origin: record.members[0], serial: 0, floor: 0, action };
            let logged = fit_for_log(&state, vec![loaded.clone(), raise.clone()], &config);
            let rises = logged.contains(&raise);
            assert!(!rises || logged == [raise.clone(), loaded, raise.clone()]);
            assert_eq!(rises, case == (true, false));
            has_risen |= rises;
        }
        // It would get no time, even in the entry that raises the format.
        let close = Command::CloseOpenEpoch;
        assert!(!fit_for_log(&state, vec![close.clone()], &config).contains(&close));
        cases.insert(case);
    }
    assert_eq!((cases.len(), has_risen), (4, true));
}

//! The job's own subcommands, run as a user would run them.

mod desk;
mod load;
mod trace;

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::sync::{Arc, Once};
use std::time::Duration;

use serde_json::Value;
use tidewater::Ids;
use tidewater::client::{Batch, Client};
use tidewater::local::Plan;
use tidewater_workload::{Part, Recipe, Shape, Workload, oracle};

use crate::desk::{Desk, assert_fails, lines, relay, run, succeeded};

const TINY: &str = "--shape identity --scale 0.0001 --epochs 8 --seed 3";

fn digests(lines: &[Value]) -> Vec<u64> {
    lines
        .iter()
        .map(|line| u64::from_str_radix(line["digest"].as_str().unwrap(), 16).unwrap())
        .collect()
}

fn counts(lines: &[Value]) -> [u64; 3] {
    ["epochs", "checked", "wrong"].map(|field| lines.last().unwrap()[field].as_u64().unwrap())
}

#[test]
fn generated_parts_replay_to_the_oracles_digests_and_a_second_replay_applies_nothing() {
    let desk = Desk::new();
    for (part, file) in desk.run_both(&format!("generate {TINY} --part PART/2")).iter().enumerate()
    {
        desk.write(&format!("{part}.csv"), &file.stdout);
    }
    let workload = Workload::new(Recipe::new(Shape::Identity, 0.0001, 3)).unwrap();
    for _ in 0..2 {
        for output in
            desk.run_both("replay PART.csv --to NODES --part PART/2 --epoch-every 20ms --json")
        {
            assert_eq!(digests(&succeeded(&output)), oracle::digests(&workload, 0..9).unwrap());
        }
    }
}

/// A file that links account 0 to one more in each of these epochs, and does not say that it is whole.
fn cut_star(part: u64, epochs: impl IntoIterator<Item = u64>) -> String {
    let rows = epochs.into_iter().map(|epoch| format!("{epoch},0,{},1\n", 1 + 2 * epoch + part));
    format!("epoch,from,to,delta\n{}", String::from_iter(rows))
}

fn star(part: u64, epochs: impl IntoIterator<Item = u64>) -> String {
    cut_star(part, epochs) + "end\n"
}

#[test]
fn a_part_whose_rows_end_early_holds_no_other_up() {
    for pace in ["", " --epoch-every 20ms"] {
        let desk = Desk::new();
        desk.write("0.csv", star(0, 0..3));
        desk.write("1.csv", star(1, 0..8));
        let replay = format!("replay PART.csv --to NODES --part PART/2 --json{pace}");
        for _ in 0..2 {
            assert_eq!(desk.run_both(&replay).map(|output| succeeded(&output).len()), [8, 8]);
        }
        assert_eq!(succeeded(&desk.run(&replay.replace("PART", "0"))).len(), 8, "run by itself");
        assert_eq!((desk.size_at(7), &desk.status()["open_epoch"]), (12.into(), &8.into()));
    }
}

const SECOND_PART: &str = "replay - --to NODES --part 1/2 --json";

/// Does `beside` while part 0 of 2 replays eight epochs, and returns the size of the ring at the end.
fn beside_a_first_part(beside: impl FnOnce(&Desk)) -> Value {
    let desk = Desk::new();
    desk.write("0.csv", star(0, 0..8));
    let mut other = desk.command("replay 0.csv --to NODES --part 0/2");
    let mut other = other.stdout(Stdio::null()).spawn().unwrap();
    beside(&desk);
    assert!(other.wait().unwrap().success());
    desk.size_at(7)
}

#[test]
fn no_epoch_closes_without_a_part_whose_pipe_was_cut_off() {
    let size = beside_a_first_part(|desk| {
        assert_fails(&desk.pipe(SECOND_PART, &cut_star(1, 0..3)), "epoch 2 stays open");
        assert_eq!(succeeded(&desk.pipe(SECOND_PART, &star(1, 0..8))).len(), 8);
    });
    assert_eq!(size, 17);
}

#[test]
fn a_part_whose_pipe_ends_early_holds_no_other_up() {
    let words = format!("{SECOND_PART} --complete");
    let size = beside_a_first_part(|desk| drop(succeeded(&desk.pipe(&words, &cut_star(1, 0..3)))));
    assert_eq!(size, 12);
}

#[test]
fn a_workload_that_is_cut_between_two_rows_leaves_their_epoch_open() {
    let workload = Workload::new(Recipe::new(Shape::Identity, 0.0001, 3)).unwrap();
    for (framing, input) in [("", "-"), ("", "workload.csv"), (" --framed", "- --complete")] {
        let desk = Desk::new();
        let whole = String::from_utf8(run(&format!("generate {TINY}{framing}")).stdout).unwrap();
        let cut = whole[..whole.find("\n5,").unwrap()].rfind('\n').unwrap() + 1;
        let replay = |rows: &str| {
            desk.write("workload.csv", rows);
            desk.pipe(&format!("replay {input} --to NODES --json"), rows)
        };
        let broken = replay(&whole[..cut]);
        assert_eq!(desk.status()["open_epoch"], 4, "an epoch has closed without all its rows");
        assert_fails(&broken, "epoch 4 stays open");
        assert_eq!(digests(&succeeded(&replay(&whole))), oracle::digests(&workload, 0..9).unwrap());
    }
}

#[test]
fn a_part_with_no_new_rows_that_comes_first_holds_up_no_second_run() {
    let desk = Desk::new();
    desk.write("0.csv", star(0, 0..3));
    desk.write("1.csv", star(1, 0..3));
    for output in desk.run_both("replay PART.csv --to NODES --part PART/2 --json") {
        succeeded(&output);
    }
    desk.write("0.csv", star(0, 0..6));
    assert_fails(&desk.run("replay 0.csv --to NODES --part 0/2"), "give every part the same");

    let mut first = desk.command("replay 1.csv --to NODES --part 1/2 --last-epoch 5");
    let mut first = first.stdout(Stdio::piped()).spawn().unwrap();
    assert_eq!(BufReader::new(first.stdout.take().unwrap()).lines().take(3).count(), 3);
    succeeded(&desk.run("replay 0.csv --to NODES --part 0/2 --last-epoch 5 --json"));
    assert!(first.wait().unwrap().success());
    assert_eq!((desk.size_at(5), &desk.status()["open_epoch"]), (10.into(), &6.into()));
}

#[test]
fn no_epoch_closes_without_a_part_that_had_ended_and_was_killed() {
    let desk = Desk::new();
    desk.write("0.csv", star(0, 0..3));
    desk.write("1.csv", star(1, 0..1));
    let spawn = |words| desk.command(words).stdout(Stdio::null()).spawn().unwrap();
    let mut short = spawn("replay 1.csv --to NODES --part 1/2");
    let cut_off = desk.pipe("replay - --to NODES --part 0/2", &cut_star(0, 0..2));
    assert_fails(&cut_off, "epoch 1 stays open");
    let client = Client::new(desk.cluster.addresses()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let await_bookmark = |name, text| {
        while !runtime.block_on(client.bookmark(name)).unwrap().value.contains(text) {
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    await_bookmark("workload-part-1@links", "\"has_ended\":true");
    short.kill().and_then(|()| short.wait()).unwrap();

    let mut long = spawn("replay 0.csv --to NODES --part 0/2");
    await_bookmark("workload-part-0@links", "\"epochs\":2");
    succeeded(&desk.pipe(&format!("{SECOND_PART} --last-epoch 2"), &star(1, 0..3)));
    assert!(long.wait().unwrap().success());
    assert_eq!(desk.size_at(1), 5);
}

#[test]
fn a_replay_carries_on_after_its_first_ids_are_forgotten_but_not_with_another_file() {
    let desk = Desk::with(Plan { workers: Some(4), keep: Some(Duration::ZERO), ..Plan::nodes(2) });
    let replay = |pace: &str, file: String| {
        desk.write("workload.csv", file);
        desk.run(&format!("replay workload.csv --to NODES --epoch-every {pace} --json"))
    };
    succeeded(&replay("1ms", star(0, 0..340)));
    let corrected = replay("1ms", star(0, 0..342).replacen("0,0,1,1", "0,0,9999,1", 1));
    assert_fails(&corrected, "not the workload");
    assert_eq!((lines(&corrected).len(), &desk.status()["open_epoch"]), (0, &340.into()));

    // Were the old epochs paced again, this would take over five minutes.
    assert_eq!(succeeded(&replay("1s", star(0, 0..342))).last().unwrap()["epoch"], 341);
    assert_eq!(desk.size_at(341), 343);
    for other in [star(1, 0..3), star(0, 0..3), star(1, 0..350)] {
        assert_fails(&replay("1ms", other), "not the workload");
    }
}

/// Epoch 0 makes 200,000 links, which take several batches, and epoch 1 takes them away.
fn made_and_removed() -> String {
    let links = |(epoch, delta)| {
        (0..200_000).map(move |it| format!("{epoch},{},{},{delta}\n", 2 * it, 2 * it + 1))
    };
    let rows = [(0, 1), (1, -1)].into_iter().flat_map(links);
    format!("epoch,from,to,delta\n{}end\n", String::from_iter(rows))
}

#[test]
fn a_replay_that_broke_off_goes_on_only_with_the_same_flags_and_rows() {
    let (desk, whole) = (Desk::new(), made_and_removed());
    let cut = &whole[..whole.find("0,390000,").unwrap()];
    assert_fails(&desk.pipe("replay - --to NODES", cut), "epoch 0 stays open");
    for flags in ["--producers 2", "--part 0/2", "--part 1/2", "--epoch-every 10ms"] {
        let other = desk.pipe(&format!("replay - --to NODES {flags}"), &whole);
        assert_fails(&other, "was begun with `--part I/1 --producers 1`");
    }
    let first_batch = format!("{}end\n", &whole[..whole.find("0,128000,").unwrap()]);
    for other in [first_batch, whole.replacen("0,300000,", "0,7,", 1)] {
        assert_fails(&desk.pipe("replay - --to NODES", &other), "not the workload");
    }
    let lines = succeeded(&desk.pipe("replay - --to NODES --json", &whole));
    assert_eq!((&lines[0]["changes"], digests(&lines)[1]), (&200_000.into(), 0));
}

#[test]
fn a_replay_that_is_killed_again_and_again_applies_each_row_once() {
    let desk = Desk::new();
    desk.write("workload.csv", run(&format!("generate {TINY}")).stdout);
    let replay = "replay workload.csv --to NODES --producers 3 --epoch-every 40ms --json";
    for epoch in [0, 2, 4, 6] {
        let mut victim = desk.command(replay).stdout(Stdio::piped()).spawn().unwrap();
        BufReader::new(victim.stdout.take().unwrap()).lines().nth(epoch).unwrap().unwrap();
        std::thread::sleep(Duration::from_millis(5 * epoch as u64));
        victim.kill().and_then(|()| victim.wait()).unwrap();
    }
    let workload = Workload::new(Recipe::new(Shape::Identity, 0.0001, 3)).unwrap();
    let lines = succeeded(&desk.run(replay));
    assert_eq!(digests(&lines), oracle::digests(&workload, 0..9).unwrap());
    for (epoch, line) in (0..).zip(lines) {
        assert_eq!(line["changes"], workload.changes(epoch, Part::WHOLE).len());
    }
}

#[test]
fn a_replay_that_an_earlier_release_began_is_refused_until_the_user_vouches_for_it() {
    let desk = Desk::new();
    let producer = Client::new(desk.cluster.addresses()).unwrap().producer("links", "load-0-of-1");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(producer.send(0, Some(0), &Batch::csv("from,to,delta\n0,1,1"))).unwrap();
    desk.write("workload.csv", star(0, 0..3));
    assert_fails(&desk.run("replay workload.csv --to NODES --producers 2"), "rows twice");
    let lines = succeeded(&desk.run("replay workload.csv --to NODES --beside-other-input --json"));
    assert_eq!((&lines[0]["changes"], desk.size_at(2)), (&1.into(), 4.into()));
}

#[test]
fn replay_sends_nothing_of_a_workload_that_it_will_refuse() {
    let desk = Desk::new();
    let sorted_as_text = star(0, [0, 1, 10, 11].into_iter().chain(2..10));
    for (file, saying) in [
        (sorted_as_text, "line 6: epoch 2 follows epoch 11"),
        (star(0, [0, 1, 1_767_225_600]), "is not a time"),
        (cut_star(0, 0..3) + "2,4,5,7\n", "line 5"),
    ] {
        desk.write("bad.csv", &file);
        assert_fails(&desk.run("replay bad.csv --to NODES"), saying);
        assert_fails(&desk.pipe("replay - --to NODES", &file), saying);
        let status = desk.status();
        assert_eq!([&status["open_epoch"], &status["retained_batch_bytes"]], [0, 0]);
    }
    assert_eq!(succeeded(&desk.pipe("replay - --to NODES --json", &star(0, 0..12))).len(), 12);
}

#[test]
fn replay_reads_a_gzipped_workload_that_a_spreadsheet_saved() {
    let desk = Desk::new();
    let saved = "begin\n\u{feff}To;Note;From;Delta;Epoch;\r\n2;a;1;1;0;\r\n;;;;;\r\n3;;2;1;0;\r\n9;;7;1;0;\r\nend\n \n";
    let mut file = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    file.write_all(saved.as_bytes()).unwrap();
    let file = file.finish().unwrap();
    desk.write("cut.gz", &file[..file.len() - 4]);
    assert_fails(&desk.run("replay cut.gz --complete --to NODES"), "cannot be read");
    desk.write("whole.gz", file);
    let lines = succeeded(&desk.run("replay whole.gz --to NODES --json"));
    assert_eq!(digests(&lines), [0x8817_682a_ba75_2ef7]);
}

#[test]
fn replay_reports_empty_epochs_and_ring_finds_the_members() {
    let desk = Desk::new();
    desk.write("few.csv", "epoch,from,to,delta\r\n2,1,2,+1\r\n2,3,2,1\r\n\r\n2,7,9,1\r\n4,7,7,-1");
    let announced = digests(&succeeded(&desk.run("replay few.csv --complete --to NODES --json")));
    let known = 0x8817_682a_ba75_2ef7;
    assert_eq!(announced, [0, 0, known, known, known]);

    let found = &succeeded(&desk.run("ring 3 --to NODES --json"))[0];
    assert_eq!((&found["ring"], &found["size"]), (&"1".into(), &3.into()));
    assert_eq!(found["members"].as_array().unwrap().len(), 3);
}

#[test]
fn replay_stops_at_a_bad_row_that_comes_late_in_a_pipe_and_leaves_its_epoch_open() {
    let desk = Desk::new();
    let mut replay = desk.command("replay - --to NODES --epoch-every 20ms --json");
    replay.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut replay = replay.spawn().unwrap();
    let mut input = replay.stdin.take().unwrap();
    let mut printed = BufReader::new(replay.stdout.take().unwrap()).lines();
    input.write_all(b"epoch,from,to,delta\n0,1,2,1\n1,2,3,1\n").unwrap();
    printed.next().unwrap().unwrap();
    input.write_all(b"2,3,4,1\n2,4,5,7\nend\n").unwrap();
    drop(input);
    assert_eq!(printed.count(), 1);
    assert_fails(&replay.wait_with_output().unwrap(), "line 5, column `delta`: must be 1 or -1");
    assert_eq!(desk.status()["open_epoch"], 2);
}

#[test]
fn a_stall_counts_against_every_epoch_that_was_due_during_it() {
    let desk = Desk::new();
    let node = desk.cluster.pid(1).unwrap();
    let signal = move |name: &str| {
        let words = ["-c", "kill $0 $1", name, &node.to_string()];
        assert!(Command::new("sh").args(words).status().unwrap().success());
    };
    // The node stops before any request to close epoch 1 gets through, however late this process runs.
    let stall = Arc::new(Once::new());
    let inspect = move |piece: &str| {
        if piece.contains("/v1/epochs/1/close") {
            stall.call_once(|| {
                signal("-STOP");
                std::thread::spawn(move || {
                    std::thread::sleep(Duration::from_secs(5));
                    signal("-CONT");
                });
            });
        }
    };
    let relays = desk.cluster.addresses().into_iter().map(|node| relay(node, inspect.clone()));
    let to = Vec::from_iter(relays).join(",");
    let bench = format!(
        "bench --to {to} --scale 0.00001 --epochs 40 --epoch-every 50ms --settle 1s --json"
    );
    let lines = succeeded(&desk.run(&bench));
    // A closed loop would blame one epoch. The last was due three seconds before the stall ended.
    assert!(lines[41]["latency_ms"].as_f64().unwrap() > 1000.0);
    assert_eq!(counts(&lines), [40, 40, 0]);
}

#[test]
fn check_verifies_what_bench_left_unchecked_and_catches_a_wrong_or_missing_epoch() {
    let desk = Desk::new();
    let bench =
        format!("bench {TINY} --to NODES --part PART/2 --epoch-every 50ms --no-check --json");
    let outputs = desk.run_both(&bench);
    for (part, output) in outputs.iter().enumerate() {
        assert_eq!(counts(&succeeded(output)), [8, 0, 0]);
        desk.write(&format!("{part}.jsonl"), &output.stdout);
    }
    assert_eq!(counts(&succeeded(&desk.run("check 0.jsonl 1.jsonl --json"))), [8, 8, 0]);

    let mut record = lines(&outputs[0]);
    record[5]["digest"] = record[4]["digest"].clone();
    let text = |lines: &[Value]| lines.iter().map(|line| format!("{line}\n")).collect::<String>();
    desk.write("wrong.jsonl", text(&record));
    let wrong = desk.run("check wrong.jsonl --json");
    assert_fails(&wrong, "epoch 4 is the first that is wrong");
    assert_eq!(counts(&lines(&wrong)), [8, 8, 1]);
    assert_fails(
        &desk.run_unread("check wrong.jsonl --json"),
        "epoch 4 is the first that is wrong",
    );

    desk.write("short.jsonl", text(&record[..4]));
    assert_fails(&desk.run("check short.jsonl"), "stopped early");
    assert_fails(&desk.run("check short.jsonl 1.jsonl"), "stopped early");
    assert_fails(&desk.run("check 0.jsonl 0.jsonl"), "the same part");
    assert_fails(&desk.run("bench --to NODES"), "needs a new one");
}

#[test]
fn a_command_whose_reader_has_left_succeeds_only_once_its_work_is_done() {
    let desk = Desk::new();
    desk.write("few.csv", "epoch,from,to,delta\n0,1,2,1\n3,2,3,1\n");
    succeeded(&desk.run_unread("replay few.csv --complete --to NODES"));
    assert_eq!(succeeded(&desk.run("ring 3 --epoch 3 --to NODES --json"))[0]["size"], 3);
    for only_prints in
        ["watch --to NODES --count 1", "status --to NODES", &format!("generate {TINY}")]
    {
        succeeded(&desk.run_unread(only_prints));
    }
}

#[test]
fn bench_starts_its_own_nodes() {
    let output =
        run(&format!("bench {TINY} --nodes 3 --workers 3 --epoch-every 50ms --burst --json"));
    assert_eq!(counts(&succeeded(&output)), [8, 8, 0]);
}

#[test]
fn a_team_in_two_parts_gets_the_models_digests_alerts_and_look_ups() {
    let kinds = tidewater_workload::team::KINDS.map(String::from).into();
    let desk = Desk::with(Plan { workers: Some(4), ids: Ids::Text { kinds }, ..Plan::nodes(2) });
    let bench = "bench --shape team --scale 0.00005 --rate 20 --epochs 62 --epoch-every 50ms";
    let outputs =
        desk.run_both(&format!("{bench} --check-epochs 12 --to NODES --part PART/2 --json"));
    let [first, second] = outputs.each_ref().map(succeeded);
    assert_eq!([counts(&first), counts(&second)], [[62, 12, 0]; 2]);
    let reads = &first[first.len() - 2];
    assert_eq!([&reads["planted_rings"], &reads["look_ups"]], [62, 31]);

    assert_fails(&Desk::new().run(&format!("{bench} --to NODES")), "--ids text --kinds customer");
    assert_fails(&run("generate --shape team"), "only `bench`");
}

#[test]
fn the_demo_finds_the_planted_ring() {
    let scenes = succeeded(&run("demo --epochs 6 --scale 0.0001 --json"));
    let sizes = scenes.iter().map(|scene| scene["fraud_ring"].as_array().unwrap().len());
    assert_eq!(sizes.collect::<Vec<_>>(), [1, 1, 4, 4, 4, 4, 40]);
}

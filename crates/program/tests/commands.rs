//! The job's own subcommands, run as a user would run them.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::sync::{Arc, Once};
use std::time::Duration;

use serde_json::Value;
use tidewater::client::{Client, Idle};
use tidewater::local::{LocalCluster, Plan};
use tidewater_workload::{Recipe, Shape, Workload, oracle};

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
const TINY: &str = "--shape identity --scale 0.0001 --epochs 8 --seed 3";

/// A folder, and a cluster that commands run there talk to.
struct Desk {
    folder: tempfile::TempDir,
    cluster: LocalCluster,
}

impl Desk {
    fn new() -> Self {
        let plan = Plan { workers: Some(4), ..Plan::nodes(2) };
        let cluster = LocalCluster::processes(Path::new(PROGRAM), &plan).unwrap();
        Self { folder: tempfile::tempdir().unwrap(), cluster }
    }

    fn command(&self, words: &str) -> Command {
        let words = words.replace("NODES", &self.cluster.addresses().join(","));
        let mut command = Command::new(PROGRAM);
        command.args(words.split(' ')).current_dir(&self.folder);
        command
    }

    fn run(&self, words: &str) -> Output {
        self.command(words).output().unwrap()
    }

    /// Runs a command into a pipe whose reader has left.
    fn run_unread(&self, words: &str) -> Output {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        self.command(words).stdout(writer).output().unwrap()
    }

    fn write(&self, file: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.folder.path().join(file), contents).unwrap();
    }

    /// Runs a command for each of two parts at once, with `PART` replaced by its number.
    fn run_both(&self, words: &str) -> [Output; 2] {
        std::thread::scope(|scope| {
            let runs =
                ["0", "1"].map(|part| scope.spawn(|| self.run(&words.replace("PART", part))));
            runs.map(|run| run.join().unwrap())
        })
    }
}

fn run(words: &str) -> Output {
    Command::new(PROGRAM).args(words.split(' ')).output().unwrap()
}

fn lines(output: &Output) -> Vec<Value> {
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}

#[track_caller]
fn succeeded(output: &Output) -> Vec<Value> {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    lines(output)
}

#[track_caller]
fn assert_fails(output: &Output, saying: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(saying), "it said: {said}");
}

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

/// A file that links account 0 to one more in each of these epochs.
fn star(part: u64, epochs: std::ops::Range<u64>) -> String {
    let rows = epochs.map(|epoch| format!("{epoch},0,{},1\n", 1 + 2 * epoch + part));
    format!("epoch,from,to,delta\n{}", String::from_iter(rows))
}

#[test]
fn a_part_whose_rows_end_early_holds_no_other_up() {
    for pace in ["", " --epoch-every 20ms"] {
        let desk = Desk::new();
        desk.write("0.csv", star(0, 0..3));
        desk.write("1.csv", star(1, 0..8));
        let replay = format!("replay PART.csv --to NODES --part PART/2 --json{pace}");
        let printed = desk.run_both(&replay).map(|output| succeeded(&output).len());
        assert_eq!(printed, [3, 8]);
        assert_eq!(succeeded(&desk.run("ring 0 --epoch 7 --to NODES --json"))[0]["size"], 12);
        assert_eq!(succeeded(&desk.run("status --to NODES --json"))[0]["open_epoch"], 8);
    }
}

/// Replays part 1 of 2 from a pipe.
fn pipe_in(desk: &Desk, rows: &str) -> Output {
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(rows.as_bytes()).unwrap();
    drop(writer);
    desk.command("replay - --to NODES --part 1/2 --json").stdin(reader).output().unwrap()
}

#[test]
fn no_epoch_closes_without_a_part_whose_pipe_was_cut_off() {
    let desk = Desk::new();
    desk.write("0.csv", star(0, 0..8));
    let mut other = desk.command("replay 0.csv --to NODES --part 0/2");
    let mut other = other.stdout(Stdio::null()).spawn().unwrap();
    succeeded(&pipe_in(&desk, &star(1, 0..3)));
    assert_eq!(succeeded(&pipe_in(&desk, &star(1, 0..8))).len(), 8);
    assert!(other.wait().unwrap().success());
    assert_eq!(succeeded(&desk.run("ring 0 --epoch 7 --to NODES --json"))[0]["size"], 17);
}

#[test]
fn a_part_whose_framed_pipe_ends_early_holds_no_other_up() {
    end_a_pipe_early(&format!("begin\n{}end\n", star(1, 0..3)));
}

/// It is the same input as a pipe that is cut off, which must hold them up.
#[test]
#[should_panic(expected = "the other part waits")]
fn known_bug_a_part_whose_plain_pipe_ends_early_holds_the_others_up() {
    end_a_pipe_early(&star(1, 0..3));
}

fn end_a_pipe_early(rows: &str) {
    let desk = Desk::new();
    desk.write("0.csv", star(0, 0..8));
    let mut other = desk.command("replay 0.csv --to NODES --part 0/2");
    let mut other = other.stdout(Stdio::null()).spawn().unwrap();
    let piped = pipe_in(&desk, rows);
    other.kill().and_then(|()| other.wait()).unwrap();
    succeeded(&piped);
    let status = succeeded(&desk.run("status --to NODES --json"));
    assert_eq!(status[0]["open_epoch"], 8, "the other part waits");
}

/// Replays a generated workload from a pipe that is cut off before the last row of epoch 4.
fn cut_off_a_pipe(flags: &str) {
    let desk = Desk::new();
    let whole = String::from_utf8(run(&format!("generate {TINY}{flags}")).stdout).unwrap();
    let cut = whole[..whole.find("\n5,").unwrap()].rfind('\n').unwrap() + 1;
    let replay = |rows: &str| {
        let mut replay = desk.command("replay - --to NODES --json");
        replay.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut replay = replay.spawn().unwrap();
        replay.stdin.take().unwrap().write_all(rows.as_bytes()).unwrap();
        replay.wait_with_output().unwrap()
    };
    let broken = replay(&whole[..cut]);
    let status = succeeded(&desk.run("status --to NODES --json"));
    assert_eq!(status[0]["open_epoch"], 4, "an epoch has closed without all its rows");
    assert_fails(&broken, "epoch 4 stays open");
    let workload = Workload::new(Recipe::new(Shape::Identity, 0.0001, 3)).unwrap();
    assert_eq!(digests(&succeeded(&replay(&whole))), oracle::digests(&workload, 0..9).unwrap());
}

#[test]
fn a_framed_pipe_that_is_cut_between_two_rows_leaves_their_epoch_open() {
    cut_off_a_pipe(" --framed");
}

/// `journal/bugs/replay-hangs-when-one-part-ends-early.md` says why nothing can prevent this.
#[test]
#[should_panic(expected = "without all its rows")]
fn known_bug_a_pipe_that_is_not_framed_is_taken_to_end_where_it_is_cut() {
    cut_off_a_pipe("");
}

/// Runs two parts to their end, after epoch 2.
fn after_a_first_run() -> Desk {
    let desk = Desk::new();
    desk.write("0.csv", star(0, 0..3));
    desk.write("1.csv", star(1, 0..3));
    desk.run_both("replay PART.csv --to NODES --part PART/2 --json")
        .iter()
        .for_each(|it| drop(succeeded(it)));
    desk
}

#[test]
fn a_part_with_no_new_rows_that_comes_first_holds_up_no_second_run() {
    let desk = after_a_first_run();
    let client = Client::new(desk.cluster.addresses()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut first = desk.command("replay 1.csv --to NODES --part 1/2 --json");
    let mut first = first.stdout(Stdio::piped()).spawn().unwrap();
    let printed = BufReader::new(first.stdout.take().unwrap()).lines().take(3).count();
    std::thread::sleep(Duration::from_secs(1));
    runtime.block_on(client.close_part(3, 0, 2)).unwrap();
    while runtime.block_on(client.status()).unwrap().open_epoch == 3 {
        assert!(first.try_wait().unwrap().is_none(), "the other part waits");
        std::thread::sleep(Duration::from_millis(20));
    }
    runtime.block_on(client.idle_part(4, 0, 2, Idle::Now)).unwrap();
    assert!(first.wait().unwrap().success() && printed == 3);
}

#[test]
#[should_panic(expected = "the other part waits")]
fn known_bug_a_part_with_no_new_rows_that_comes_long_before_the_others_holds_them_up() {
    let desk = after_a_first_run();
    succeeded(&desk.run("replay 1.csv --to NODES --part 1/2 --json"));
    let client = Client::new(desk.cluster.addresses()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(client.close_part(3, 0, 2)).unwrap();
    assert_eq!(runtime.block_on(client.status()).unwrap().open_epoch, 4, "the other part waits");
}

#[test]
fn no_epoch_closes_by_the_idle_vote_of_a_run_that_was_killed() {
    let desk = Desk::new();
    let client = Client::new(desk.cluster.addresses()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(client.idle_part(0, 1, 2, Idle::Now)).unwrap();
    desk.write("0.csv", star(0, 0..1));
    desk.write("1.csv", star(1, 0..1));
    let mut first = desk.command("replay 0.csv --to NODES --part 0/2");
    let mut first = first.stdout(Stdio::null()).spawn().unwrap();
    std::thread::sleep(Duration::from_secs(1));
    let second = desk.run("replay 1.csv --to NODES --part 1/2 --json");
    first.kill().and_then(|()| first.wait()).unwrap();
    succeeded(&second);
    assert_eq!(succeeded(&desk.run("ring 0 --epoch 0 --to NODES --json"))[0]["size"], 3);
}

#[test]
fn a_part_that_misses_the_end_of_its_run_does_not_stand_by_for_the_next() {
    let desk = Desk::new();
    let client = Client::new(desk.cluster.addresses()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let idle = |part, idle| runtime.block_on(client.idle_part(0, part, 2, idle)).unwrap();
    assert!(!idle(1, Idle::Now).all_idle && !idle(1, Idle::Still).all_idle);
    assert!(idle(0, Idle::Now).all_idle);
    runtime.block_on(client.close_part(0, 0, 2)).unwrap();
    let late = idle(1, Idle::Still);
    assert!(late.all_idle && !late.closed);
}

#[test]
fn a_replay_carries_on_after_its_first_ids_are_forgotten_but_vouches_for_nothing_that_old() {
    let desk = Desk::new();
    desk.write("first.csv", star(0, 0..340));
    desk.write("whole.csv", star(0, 0..342));
    succeeded(&desk.run("replay first.csv --to NODES --json"));
    // Were the old epochs paced again, this would take over five minutes.
    let again = desk.run("replay whole.csv --to NODES --epoch-every 1s --json");
    assert_eq!(succeeded(&again).last().unwrap()["epoch"], 341);
    assert!(String::from_utf8_lossy(&again.stderr).contains("closed too long ago"));
    assert_eq!(succeeded(&desk.run("ring 0 --epoch 341 --to NODES --json"))[0]["size"], 343);

    desk.write("short.csv", star(1, 0..3));
    assert_fails(&desk.run("replay short.csv --to NODES"), "nothing was applied");
    desk.write("other.csv", star(1, 0..350));
    assert_fails(&desk.run("replay other.csv --to NODES"), "HTTP 409");
}

#[test]
fn replay_reports_empty_epochs_and_ring_finds_the_members() {
    let desk = Desk::new();
    desk.write("few.csv", "epoch,from,to,delta\r\n2,1,2,+1\r\n2,3,2,1\r\n\r\n2,7,9,1\r\n4,7,7,-1");
    let announced = digests(&succeeded(&desk.run("replay few.csv --to NODES --json")));
    let known = 0x8817_682a_ba75_2ef7;
    assert_eq!(announced, [0, 0, known, known, known]);

    let found = &succeeded(&desk.run("ring 3 --to NODES --json"))[0];
    assert_eq!((&found["ring"], &found["size"]), (&"1".into(), &3.into()));
    assert_eq!(found["members"].as_array().unwrap().len(), 3);
}

#[test]
fn replay_stops_at_a_bad_row_and_leaves_its_epoch_open() {
    let desk = Desk::new();
    desk.write("bad.csv", "epoch,from,to,delta\n0,1,2,1\n1,2,3,1\n2,3,4,1\n2,4,5,7\n");
    let output = desk.run("replay bad.csv --to NODES --epoch-every 20ms --json");
    assert_fails(&output, "line 5: `delta` must be 1 or -1");
    assert_eq!(lines(&output).len(), 2);
    assert_eq!(succeeded(&desk.run("status --to NODES --json"))[0]["open_epoch"], 2);
}

/// Returns an address that leads to `node`. Each piece of a request waits there until `inspect` has seen it.
fn relay(node: String, inspect: impl Fn(&str) + Clone + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut near in listener.incoming().flatten() {
            let Ok(mut far) = TcpStream::connect(&node) else { continue };
            let (mut replies, mut back) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            std::thread::spawn(move || {
                _ = std::io::copy(&mut replies, &mut back);
                back.shutdown(Shutdown::Both)
            });
            let inspect = inspect.clone();
            std::thread::spawn(move || {
                let mut piece = [0; 1 << 16];
                while let Ok(len @ 1..) = near.read(&mut piece) {
                    inspect(&String::from_utf8_lossy(&piece[..len]));
                    _ = far.write_all(&piece[..len]);
                }
                far.shutdown(Shutdown::Both)
            });
        }
    });
    address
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
    assert_fails(&desk.run("bench --to NODES"), "needs a new one");
}

#[test]
fn a_command_whose_reader_has_left_succeeds_only_once_its_work_is_done() {
    let desk = Desk::new();
    desk.write("few.csv", "epoch,from,to,delta\n0,1,2,1\n3,2,3,1\n");
    succeeded(&desk.run_unread("replay few.csv --to NODES"));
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
fn the_demo_finds_the_planted_ring() {
    let scenes = succeeded(&run("demo --epochs 6 --scale 0.0001 --json"));
    let sizes = scenes.iter().map(|scene| scene["fraud_ring"].as_array().unwrap().len());
    assert_eq!(sizes.collect::<Vec<_>>(), [1, 1, 4, 4, 4, 4, 40]);
}

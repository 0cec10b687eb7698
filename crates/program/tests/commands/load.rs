//! `load`: every kind of file, bad files, and runs that are killed.

use std::fs::File;
use std::io::Write;
use std::process::Stdio;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use arrow_array::types::Int32Type;
use arrow_array::{
    ArrayRef, Decimal128Array, DictionaryArray, Float64Array, Int8Array, RecordBatch,
};
use parquet::arrow::ArrowWriter;
use serde_json::{Value, json};
use tidewater::client::{Announcement, Client};
use tidewater::local::Plan;
use tidewater_workload::{Change, oracle};

use crate::desk::{Desk, assert_fails, relay, succeeded};

/// Of the links 1-2, 2-3 and 7-9.
const KNOWN_DIGEST: &str = "8817682aba752ef7";

fn load(desk: &Desk, words: &str) -> Vec<Value> {
    succeeded(&desk.run(&format!("load {words} --to NODES --json")))
}

/// Writes `NAME.parquet`, `NAME.feather` and `NAME.arrows`.
fn write_tables<const N: usize>(desk: &Desk, name: &str, columns: [(&str, ArrayRef); N]) {
    let table = RecordBatch::try_from_iter(columns).unwrap();
    let file = |ending| File::create(desk.folder.path().join(format!("{name}.{ending}"))).unwrap();
    let mut parquet = ArrowWriter::try_new(file("parquet"), table.schema(), None).unwrap();
    parquet.write(&table).and_then(|()| parquet.close()).unwrap();
    let mut feather =
        arrow_ipc::writer::FileWriter::try_new(file("feather"), &table.schema()).unwrap();
    feather.write(&table).and_then(|()| feather.finish()).unwrap();
    let mut stream =
        arrow_ipc::writer::StreamWriter::try_new(file("arrows"), &table.schema()).unwrap();
    stream.write(&table).and_then(|()| stream.finish()).unwrap();
}

#[test]
fn the_same_rows_are_loaded_once_however_they_are_saved() {
    let desk = Desk::new();
    let whole_decimals = Decimal128Array::from(vec![200, 300, 900]).with_precision_and_scale(22, 2);
    write_tables(
        &desk,
        "links",
        [
            ("dst", Arc::new(whole_decimals.unwrap())),
            ("score", Arc::new(Float64Array::from(vec![0.5; 3]))),
            ("src", Arc::new(DictionaryArray::<Int32Type>::from_iter(["1", "2", "7"]))),
        ],
    );
    let saved = "\u{feff}Src;Dst;score\r\n1;2;\r\n2;3;0,5\r\n7;9;\r\n;;\r\n";
    let mut gzipped = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    gzipped.write_all(saved.as_bytes()).unwrap();
    desk.write("links.gz", gzipped.finish().unwrap());

    for (tag, ending) in (0..).zip(["parquet", "feather", "arrows", "gz"]) {
        let lines = load(&desk, &format!("links.{ending} --columns from=src,to=dst --tag {tag}"));
        assert_eq!(
            [&lines[0]["ignored_columns"], &lines[0]["missing_columns"]],
            [&json!(["score"]), &json!(["delta"])]
        );
        assert_eq!([&lines[1]["epoch"], &lines[1]["changes"]], [tag, 3]);
        assert_eq!(
            (&lines[1]["digest"], &lines[1]["loading"]),
            (&KNOWN_DIGEST.into(), &false.into())
        );

        let words = format!("load - --complete --tag {tag} --to NODES --json");
        let again = succeeded(&desk.pipe(&words, "from,to,delta\n1,2,1\n2,3,1\n7,9,1\n"));
        assert_eq!((&again[0]["already_loaded"], &again[1]), (&true.into(), &lines[1]));
    }
}

#[test]
fn a_sum_counts_as_so_many_deltas() {
    let desk = Desk::new();
    desk.write("sums.csv", "from,to,sum\n1,2,3\n2,3,1\n7,9,2\n4,5,-2\n5,6,0\n");
    desk.write("later.csv", "from,to,delta\n1,2,-1\n1,2,-1\n7,9,-1\n4,5,1\n4,5,1\n");
    let lines = load(&desk, "sums.csv later.csv sums.csv");
    assert_eq!((&lines[3]["digest"], &lines[3]["changes"]), (&KNOWN_DIGEST.into(), &13.into()));
}

#[test]
fn one_bad_file_keeps_every_row_of_every_file_from_being_sent() {
    let desk = Desk::new();
    desk.write("good.csv", "from,to\n1,2\n");
    desk.write("late.csv", format!("from,to,delta\n{}3,4,2\n", "1,2,1\n".repeat(200_000)));
    desk.write("both.csv", "from,to,sum,delta\n1,2,1,1\n");
    desk.write("time.csv", "from,to,sum\n1,2,1767225600\n");
    desk.write("workload.csv", "epoch,from,to,delta\n0,1,2,1\n");
    let ones = || -> ArrayRef { Arc::new(Int8Array::from(vec![1, 1])) };
    write_tables(
        &desk,
        "null",
        [("from", ones()), ("to", Arc::new(Int8Array::from(vec![Some(2), None])))],
    );
    write_tables(
        &desk,
        "float",
        [("from", ones()), ("to", Arc::new(Float64Array::from(vec![2.0; 2])))],
    );
    desk.write(
        "cut.parquet",
        &std::fs::read(desk.folder.path().join("null.parquet")).unwrap()[..60],
    );
    for (words, saying) in [
        ("late.csv", "late.csv: row 200001, line 200002, column `delta`: must be 1 or -1"),
        ("both.csv", "both `sum` and `delta`"),
        ("time.csv", "a sum must be within"),
        ("workload.csv", "`replay`"),
        ("null.parquet", "row 2, column `to`"),
        ("float.feather", "not the float 2.0"),
        ("cut.parquet", "cut.parquet"),
        ("absent.csv", "absent.csv"),
        ("--columns from=src", "must name the columns `src,to`"),
        ("--columns from=TO", "would read"),
        ("--columns src=from", "has no column `src`"),
        ("--input other", "no input `other`"),
    ] {
        assert_fails(&desk.run(&format!("load good.csv {words} --to NODES")), saying);
    }
    let status = desk.status();
    assert_eq!([&status["open_epoch"], &status["retained_batch_bytes"]], [0, 0]);
}

#[test]
fn input_that_may_have_been_cut_off_is_refused_until_it_says_that_it_is_whole() {
    let desk = Desk::new();
    let ones = || -> ArrayRef { Arc::new(Int8Array::from(vec![1])) };
    write_tables(&desk, "whole", [("from", ones()), ("to", ones())]);
    let stream = std::fs::read(desk.folder.path().join("whole.arrows")).unwrap();
    desk.write("cut.arrows", &stream[..stream.len() - 8]);
    assert_fails(&desk.run("load cut.arrows --to NODES"), "may have been cut off");
    for cut in ["from,to\n1,2\n", "from,to\n1,2\n2,3"] {
        assert_fails(&desk.pipe("load - --to NODES", cut), "may have been cut off");
    }
    let lines = succeeded(&desk.pipe("load - --to NODES --json", "from,to\n1,2\n2,3\n7,9\nend\n"));
    assert_eq!((&lines[1]["digest"], &lines[1]["changes"]), (&KNOWN_DIGEST.into(), &3.into()));
}

#[test]
fn a_longer_or_shorter_version_of_a_loaded_file_is_refused() {
    let desk = Desk::new();
    let whole = format!("from,to\n{}", String::from_iter((100..200).map(|it| format!("1,{it}\n"))));
    desk.write("whole.csv", &whole);
    for (tag, bytes) in [14, 17, 26, 300, 302].into_iter().enumerate() {
        desk.write("cut.csv", &whole[..bytes]);
        for [first, second] in [["cut", "whole"], ["whole", "cut"]] {
            let flags = format!("--tag {first}{tag} --complete --to NODES --json");
            assert_fails(&desk.run(&format!("load cut.csv whole.csv {flags}")), "the same rows");
            succeeded(&desk.run(&format!("load {first}.csv {flags}")));
            assert_fails(&desk.run(&format!("load {second}.csv {flags}")), "the same rows");
        }
    }
    desk.write("other.csv", "from,to\n1,100\n1,7\n");
    assert_eq!(load(&desk, "whole.csv other.csv")[2]["changes"], 102);
}

#[test]
fn a_small_extract_of_a_loaded_file_is_refused() {
    let desk = Desk::new();
    for (name, accounts) in [("whole.csv", 0..5000), ("extract.csv", 2000..2010)] {
        let rows = String::from_iter(accounts.map(|it| format!("9999,{it}\n")));
        desk.write(name, format!("from,to\n{rows}"));
    }
    load(&desk, "whole.csv");
    let again = desk.run("load extract.csv --to NODES");
    assert!(!again.status.success(), "the extract was applied again");
}

#[test]
fn history_is_loaded_at_its_own_times_and_a_bad_time_sends_nothing() {
    let desk = Desk::new();
    for (name, link) in [("a.csv", "1,2"), ("b.csv", "2,3"), ("c.csv", "7,9")] {
        desk.write(name, format!("from,to\n{link}\n"));
    }
    let first = "a.csv b.csv --epoch-rows 1 --at 2020-03-01T13:00:00+01:00";
    load(&desk, first);
    for slice in succeeded(&desk.run("watch --from 0 --count 2 --to NODES --json")) {
        assert_eq!(slice["closed_at"], "2020-03-01T12:00:00.000Z");
    }
    for at in ["", " --at 2020-02-01T00:00:00Z", " --at 2999-01-01T00:00:00Z", " --at March"] {
        assert_fails(&desk.run(&format!("load c.csv --to NODES{at}")), "nothing was sent");
    }
    let lines = load(&desk, "c.csv --at now");
    assert_eq!(
        (&lines[0]["already_loaded"], &lines[1]["digest"]),
        (&false.into(), &KNOWN_DIGEST.into())
    );
    assert_eq!(load(&desk, first)[2]["epoch"], 1);
}

/// Writes a file of so many random changes, among few accounts, and returns them.
fn write_changes(desk: &Desk, name: &str, rows: usize, random: &mut fastrand::Rng) -> Vec<Change> {
    let changes = Vec::from_iter((0..rows).map(|_| {
        let from = 2 * random.u64(..5000);
        Change { from, to: from + 1, delta: if random.bool() { 1 } else { -1 } }
    }));
    let lines = changes.iter().map(|it| format!("{},{},{}\n", it.from, it.to, it.delta));
    desk.write(name, format!("from,to,delta\n{}", String::from_iter(lines)));
    changes
}

/// Runs `load` until it makes its write number `lost`, which never arrives. It is killed after `grace`, so
/// that later batches may overtake that one. Returns false if it finished first.
fn kill_load(desk: &Desk, words: &str, lost: u64, grace: Duration) -> bool {
    let (writes, (reached, has_reached)) = (Arc::new(AtomicU64::new(0)), mpsc::channel());
    let inspect = move |piece: &str| {
        if ["PUT /", "POST /"].iter().any(|it| piece.starts_with(it))
            && writes.fetch_add(1, Relaxed) == lost
        {
            _ = reached.send(());
            loop {
                std::thread::park();
            }
        }
    };
    let to = relay(desk.cluster.addresses().remove(0), inspect);
    let mut victim =
        desk.command(&format!("load {words} --to {to}")).stdout(Stdio::null()).spawn().unwrap();
    while has_reached.recv_timeout(Duration::from_millis(10)).is_err() {
        if let Some(status) = victim.try_wait().unwrap() {
            assert!(status.success());
            return false;
        }
    }
    std::thread::sleep(grace);
    victim.kill().and_then(|()| victim.wait()).unwrap();
    true
}

#[test]
fn a_load_that_is_killed_at_random_points_applies_each_row_once_however_late_it_goes_on() {
    let mut desk =
        Desk::with(Plan { workers: Some(3), keep: Some(Duration::ZERO), ..Plan::nodes(3) });
    let (mut random, mut model) = (fastrand::Rng::with_seed(48), oracle::Graph::default());
    for (name, rows) in [("a.csv", 1_300_000), ("b.csv", 200_000)] {
        model.apply(write_changes(&desk, name, rows, &mut random));
    }
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = Client::new(desk.cluster.addresses()).unwrap();
    let mut announcements = runtime.block_on(async { client.announcements(Some(0)) });
    let mut heard = Vec::<Announcement>::new();
    let mut close_epochs = |count| {
        let open = runtime.block_on(client.status()).unwrap().open_epoch;
        for epoch in open..open + count {
            runtime.block_on(client.close(epoch)).unwrap();
            while heard.len() as u64 <= epoch {
                heard.push(runtime.block_on(announcements.next()).unwrap());
            }
        }
    };
    let mut kills = 0;
    loop {
        let words = format!(
            "{} --new --epoch-rows 700000",
            ["a.csv b.csv", "b.csv a.csv"][kills as usize / 4 % 2]
        );
        let (lost, grace) =
            (2 + random.u64(..4 + 3 * kills), Duration::from_millis(random.u64(..100)));
        if !kill_load(&desk, &words, lost, grace) {
            break;
        }
        kills += 1;
        // Every batch id is forgotten after 300 epochs.
        close_epochs(if [1, 3].contains(&kills) { 320 } else { 1 });
        if kills == 2 {
            desk.cluster.kill(2);
            desk.cluster.start(2).unwrap();
        }
    }
    close_epochs(1);

    assert!(kills >= 3, "the load finished too soon to be tested");
    assert_eq!(heard.last().unwrap().digest, format!("{:016x}", model.rings().digest()));
    let mut applied = 0;
    for Announcement { epoch, changes, loading, .. } in &heard {
        applied += changes;
        assert!(
            *loading || [0, 1_500_000].contains(&applied),
            "epoch {epoch} holds {applied} rows"
        );
    }
    assert_eq!((applied, heard.last().unwrap().loading), (1_500_000, false));
}

#[test]
fn a_large_load_closes_an_epoch_for_each_slice() {
    let desk = Desk::new();
    write_changes(&desk, "a.csv", 300_000, &mut fastrand::Rng::with_seed(1));
    assert_eq!(load(&desk, "a.csv --epoch-rows 128000")[1]["epoch"], 2);
    let heard = succeeded(&desk.run("watch --from 0 --count 3 --to NODES --json"));
    let slices = Value::from_iter(heard.iter().map(|it| json!([it["changes"], it["loading"]])));
    assert_eq!(slices, json!([[128_000, true], [128_000, true], [44_000, false]]));
}

#[test]
fn by_default_no_epoch_of_a_load_is_large_before_a_smaller_one_has_been_timed() {
    for epoch_every in [None, Some(Duration::from_secs(1)), Some(Duration::from_secs(10))] {
        let desk = Desk::with(Plan { workers: Some(1), epoch_every, ..Plan::nodes(1) });
        write_changes(&desk, "a.csv", 900_000, &mut fastrand::Rng::with_seed(1));
        let count = load(&desk, "a.csv")[1]["epoch"].as_u64().unwrap() + 1;
        let heard =
            succeeded(&desk.run(&format!("watch --from 0 --count {count} --to NODES --json")));
        let totals = heard.iter().scan(0, |total, it| {
            *total += it["changes"].as_u64().unwrap();
            Some(*total)
        });
        let totals = Vec::from_iter(totals);
        // Seven batches, and then at most three.
        assert!(totals.contains(&448_000), "{epoch_every:?}: {totals:?}");
        assert!(totals.iter().any(|it| (448_001..=640_000).contains(it)), "{totals:?}");
        assert_eq!(totals.last(), Some(&900_000));
    }
}

#[test]
fn under_the_default_timer_no_epoch_of_a_load_has_more_rows_than_were_asked_for() {
    let epoch_every = Some(Duration::from_secs(1));
    let desk = Desk::with(Plan { workers: Some(1), epoch_every, ..Plan::nodes(1) });
    write_changes(&desk, "a.csv", 320_000, &mut fastrand::Rng::with_seed(1));
    let count = load(&desk, "a.csv --epoch-rows 64000")[1]["epoch"].as_u64().unwrap() + 1;
    let heard = succeeded(&desk.run(&format!("watch --from 0 --count {count} --to NODES --json")));
    let sizes = heard.iter().map(|it| it["changes"].as_u64().unwrap()).filter(|&it| it > 0);
    assert_eq!(Vec::from_iter(sizes), [64_000; 5]);
}

#[test]
fn on_a_timer_announcements_say_loading_until_a_broken_load_is_abandoned() {
    let epoch_every = Some(Duration::from_millis(100));
    let desk = Desk::with(Plan { workers: Some(2), epoch_every, ..Plan::nodes(1) });
    let is_loading = || {
        let words =
            format!("watch --from {} --count 1 --to NODES --json", desk.status()["open_epoch"]);
        succeeded(&desk.run(&words))[0]["loading"] == true
    };
    desk.write("links.csv", "from,to\n1,2\n");
    assert!(kill_load(&desk, "links.csv", 1, Duration::ZERO) && is_loading());

    desk.write("links.csv", "from,to\n1,2\n2,3\n7,9\n");
    assert_fails(&desk.run("load links.csv --to NODES"), "`load --abandon`");
    assert!(load(&desk, "--abandon")[0]["abandoned"].as_str().unwrap().ends_with("/links.csv"));
    assert!(!is_loading());
    let lines = load(&desk, "links.csv");
    assert_eq!((&lines[1]["digest"], &lines[1]["loading"]), (&KNOWN_DIGEST.into(), &false.into()));
}

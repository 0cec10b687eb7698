//! The guard on latency at size. `cargo xtask sim latency --machines N` prints the figures of each run.
//!
//! Seeds differ by about a twentieth, and any change of timing acts as a new seed. So each bound holds the median of
//! several, and is a little above what that gives. No seed may be a quarter over it.
//! Lower the bounds with each gain. A change that needs them raised
//! is a slowdown, and the journal must say what it buys.

use std::thread;
use std::time::Duration;

use clap::Parser;
use tidewater_sim::cluster::{Figures, Step, Trial};

/// The most that the median run may take. Times are in milliseconds, and all but the worst are medians of epochs.
struct Bounds {
    /// They give the replicas and workers that `init` would.
    flags: &'static str,
    seeds: u64,
    in_all: u64,
    worst: u64,
    to_close: u64,
    to_compute: u64,
    to_announce: u64,
    checkpoint_age: u64,
    busiest_packets: u64,
}

const ON_16: Bounds = Bounds {
    flags: "--machines 16",
    seeds: 5,
    in_all: 77,
    worst: 121,
    to_close: 34,
    to_compute: 25,
    to_announce: 14,
    checkpoint_age: 10,
    busiest_packets: 3950,
};

const ON_128: Bounds = Bounds {
    flags: "--machines 128 --replicas 4",
    seeds: 3,
    in_all: 95,
    worst: 150,
    to_close: 29,
    to_compute: 48,
    to_announce: 21,
    checkpoint_age: 10,
    busiest_packets: 3200,
};

/// More replicas would hide a slow one.
const ON_128_IN_TWO_REPLICAS: Bounds = Bounds {
    flags: "--machines 128",
    in_all: 116,
    to_compute: 58,
    to_announce: 34,
    busiest_packets: 4200,
    ..ON_128
};

const ON_250_SMALL: Bounds = Bounds {
    flags: "--machines 250 --cores 1 --epochs 8 --weight 96 --shape identity-skewed",
    seeds: 3,
    in_all: 315,
    worst: 420,
    to_close: 82,
    to_compute: 175,
    to_announce: 85,
    checkpoint_age: 9,
    busiest_packets: 1550,
};

/// A checkpoint of this size takes minutes to simulate for each epoch, so none is taken.
const ON_1000: Bounds = Bounds {
    flags: "--machines 1000 --epochs 5 --checkpoint-every 120",
    seeds: 1,
    in_all: 215,
    worst: 270,
    to_close: 74,
    to_compute: 85,
    to_announce: 56,
    checkpoint_age: 7,
    busiest_packets: 6800,
};

impl Bounds {
    /// The names of the bounds that these runs have exceeded. None may have an election or a new generation.
    fn exceeded_by(&self, runs: &[Figures]) -> Vec<&'static str> {
        let of_median_run = |figure: &dyn Fn(&Figures) -> u64| judged(runs, figure);
        let millis = |time: Duration| time.as_millis() as u64;
        let median = |steps: &[Step]| of_median_run(&|it| millis(it.median(steps)));
        let checks = [
            ("in_all", median(&Step::ALL), self.in_all),
            ("worst", of_median_run(&|it| millis(it.worst(&Step::ALL))), self.worst),
            ("to_close", median(&[Step::Store, Step::Close, Step::Read]), self.to_close),
            ("to_compute", median(&[Step::Apply, Step::Solve]), self.to_compute),
            ("to_announce", median(&[Step::Announce]), self.to_announce),
            ("checkpoint_age", of_median_run(&Figures::checkpoint_age), self.checkpoint_age),
            ("busiest_packets", of_median_run(&Figures::busiest_packets), self.busiest_packets),
            ("elections", runs.iter().map(|it| it.elections).sum(), 0),
            ("generations", runs.iter().map(|it| it.generations).sum(), 0),
        ];
        runs.iter().for_each(|figures| println!("{figures:#}"));
        println!("{checks:?}");
        checks.into_iter().filter(|(_, found, bound)| found > bound).map(|it| it.0).collect()
    }

    fn check(&self) {
        assert_eq!(self.exceeded_by(&run_seeds(self.flags, self.seeds)), [""; 0]);
    }
}

fn run_seeds(flags: &str, seeds: u64) -> Vec<Figures> {
    let trial = &Trial::parse_from(format!("latency {flags}").split(' '));
    thread::scope(|scope| {
        let start = |seed| scope.spawn(move || Trial { seed, ..trial.clone() }.run().unwrap());
        let threads = Vec::from_iter((0..seeds).map(start));
        Vec::from_iter(threads.into_iter().map(|it| it.join().unwrap()))
    })
}

/// The median run's figure, or four fifths of the worst run's if that is more.
fn judged(runs: &[Figures], figure: impl Fn(&Figures) -> u64) -> u64 {
    median_of(runs, &figure).max(runs.iter().map(&figure).max().unwrap() * 4 / 5)
}

fn median_of<T: Ord>(runs: &[Figures], figure: impl Fn(&Figures) -> T) -> T {
    let mut figures = Vec::from_iter(runs.iter().map(figure));
    figures.sort_unstable();
    figures.swap_remove(runs.len() / 2)
}

#[test]
fn announcements_are_as_quick_as_they_were_on_16_machines() {
    ON_16.check();
}

#[test]
fn announcements_are_as_quick_as_they_were_on_128_machines() {
    ON_128.check();
}

#[test]
fn announcements_are_as_quick_as_they_were_on_128_machines_in_two_replicas() {
    ON_128_IN_TWO_REPLICAS.check();
}

#[test]
fn announcements_are_as_quick_as_they_were_on_250_machines_of_one_core() {
    ON_250_SMALL.check();
}

/// A long run, in which any refusal, election or new generation before a fault is a failure.
fn run_long(flags: &str, median_millis: u64, worst_millis: u64) -> Figures {
    let figures = Trial::parse_from(format!("latency {flags}").split(' ')).run().unwrap();
    assert!(figures.median(&Step::ALL) <= Duration::from_millis(median_millis), "{figures:#}");
    assert!(figures.worst(&Step::ALL) <= Duration::from_millis(worst_millis), "{figures:#}");
    assert_eq!((figures.elections, figures.generations), (0, 0));
    figures
}

#[test]
fn machines_as_slow_as_128_real_ones_are_on_time_through_several_saves_and_the_loss_of_a_member() {
    let flags = "--machines 128 --epochs 48 --slowdown 2 --weight 1024 --lose-member 24";
    let figures = run_long(flags, 220, 300);
    assert!(figures.saves >= 4 && figures.checkpoint_age() <= 15, "{figures:#}");
    let loss = figures.loss.unwrap();
    assert!(loss.generations == 1 && loss.worst <= Duration::from_millis(520), "{figures:#}");
}

/// Five long runs on very slow machines. See `journal/bugs/latency-guards-drew-lots.md` for how seeds differ.
fn run_slowly(flags: &str) -> Vec<Figures> {
    let runs =
        run_seeds(&format!("--machines 16 --slowdown 6 --full-saves --await-saves {flags}"), 5);
    for figures in &runs {
        println!("{figures:#}");
        assert_eq!((figures.elections, figures.generations), (0, 0));
        assert!(figures.median(&Step::ALL) <= Duration::from_millis(360));
        assert!(figures.worst(&Step::ALL) <= Duration::from_millis(470));
    }
    assert!(median_of(&runs, |it| it.median(&Step::ALL)) <= Duration::from_millis(350));
    runs
}

/// Some rules begin to act only near the limit on unsaved work. These saves are too slow for the input, so it must be
/// paced during the second.
#[test]
fn no_epoch_is_held_back_late_in_a_full_save_of_over_a_minute() {
    let runs = run_slowly("--epochs 120");
    let wait = |it: &Figures| it.waits.values().sum::<Duration>().as_secs();
    for figures in &runs {
        assert!(figures.waits.keys().all(|it| it.0 > 60), "input waits too soon");
        assert!(wait(figures) <= 43, "input waits too long");
        assert!(figures.longest_wait <= Duration::from_secs(5), "input stops");
        assert!(figures.saves >= 2 && (60..=85).contains(&figures.checkpoint_age()));
        assert!(figures.mean(&[Step::Apply]) <= Duration::from_millis(68));
        assert!(figures.worst(&[Step::Apply]) <= Duration::from_millis(130), "an epoch is held");
    }
    assert!(median_of(&runs, |it| it.worst(&[Step::Apply])) <= Duration::from_millis(110));
    assert!(median_of(&runs, wait) <= 30, "input waits too long");
}

fn assert_recovered(figures: &Figures) {
    let stall = figures.stall.unwrap();
    assert!(stall <= Duration::from_secs(30), "the recovery is late: {stall:?}");
}

/// The fault comes with so many `epochs` unsaved.
fn recover_with_unsaved(epochs: u32, slowdown: u32) {
    let flags = "--machines 16 --full-saves --await-saves --freeze";
    assert_recovered(&run_long(
        &format!("{flags} --epochs {epochs} --slowdown {slowdown}"),
        355,
        470,
    ));
}

#[test]
fn slow_machines_recover_in_time_with_a_minute_of_epochs_unsaved() {
    recover_with_unsaved(60, 5);
}

#[test]
fn slower_machines_recover_in_time_with_a_minute_of_epochs_unsaved() {
    run_slowly("--freeze --epochs 60").iter().for_each(assert_recovered);
}

#[test]
fn the_loss_of_members_in_all_four_replicas_stops_announcements_for_under_five_seconds() {
    let flags = "--machines 128 --replicas 4 --epochs 4 --weight 1024 --freeze --frozen 16";
    let figures = &run_seeds(&format!("{flags} --spare-leader"), 1)[0];
    assert!(figures.stall.unwrap() < Duration::from_secs(5), "{figures:#}");
}

#[test]
fn a_minority_that_returns_under_load_holds_up_no_epoch() {
    let flags = "latency --machines 16 --epochs 4 --weight 512 --freeze --thaw 20";
    let figures = Trial::parse_from(flags.split(' ')).run().unwrap();
    let thaw = figures.thaw.unwrap();
    assert!(thaw.longest_wait < Duration::from_secs(5), "{figures:#}");
    assert!(thaw.serving < Duration::from_secs(5), "{figures:#}");
    assert!(thaw.on_time <= Duration::from_secs(20), "{figures:#}");
}

/// These machines spend most of their time on packets, which the estimate of a replay leaves out.
#[test]
#[should_panic(expected = "the recovery is late")]
fn known_bug_machines_that_are_busy_with_packets_replay_for_longer_than_is_estimated() {
    // A fault just after a seal would show nothing, so there are two moments.
    for flags in ["--slowdown 7 --epochs 66", "--slowdown 8 --epochs 55"] {
        let flags = format!("--machines 16 --full-saves --await-saves --freeze {flags}");
        run_seeds(&flags, 1).iter().for_each(assert_recovered);
    }
}

#[test]
#[ignore = "it takes five minutes and 7 GB"]
fn announcements_are_as_quick_as_they_were_on_1000_machines() {
    ON_1000.check();
}

/// One of 32 machines is starved for 24 epochs, and eight more follow.
fn starve(role: &str, elections: u64) {
    let flags = format!("latency --machines 32 --epochs 32 --starve {role}");
    let figures = Trial::parse_from(flags.split(' ')).run().unwrap();
    assert!(figures.worst(&Step::ALL) <= Duration::from_millis(300), "{figures:#}");
    assert_eq!(figures.elections, elections);
    let afterwards = figures.since(28);
    assert!(afterwards.worst(&Step::ALL) <= Duration::from_millis(150), "{figures:#}");
    assert!(afterwards.checkpoint_age() <= ON_16.checkpoint_age, "{figures:#}");
}

#[test]
fn a_starved_root_makes_no_epoch_late() {
    starve("root", 0);
}

#[test]
fn a_starved_leader_hands_over_once_and_makes_no_epoch_late() {
    starve("leader", 1);
}

#[test]
fn a_starved_taker_makes_no_epoch_late() {
    starve("taker", 0);
}

#[test]
fn a_starved_member_makes_no_epoch_late_and_checkpoints_go_on() {
    starve("member", 0);
}

#[test]
fn a_timed_run_gives_the_same_figures_every_time() {
    let trial = Trial { epochs: 5, ..Trial::on(16) };
    assert_eq!(trial.run().unwrap(), trial.run().unwrap());
}

#[cfg(feature = "planted-bugs")]
mod planted {
    use tidewater_sim::cluster::Bug;

    use super::*;

    fn exceeded_with(bug: Bug) -> Vec<&'static str> {
        ON_16.exceeded_by(&[Trial { plant: Some(bug), ..Trial::on(16) }.run().unwrap()])
    }

    #[test]
    fn epochs_that_are_kept_for_another_replica_for_ever_are_caught() {
        let trial = Trial { plant: Some(Bug::NeverTrims), epochs: 4, ..Trial::on(16) };
        assert!(trial.run().unwrap_err().contains("to be trimmed"));
    }

    #[test]
    fn an_extra_commit_round_is_caught() {
        let exceeded = exceeded_with(Bug::ExtraCommitRound);
        assert!(exceeded.contains(&"to_announce"), "{exceeded:?}");
    }

    /// Only an epoch that is not a cut is followed by a pause, and with increments each epoch here is one.
    #[test]
    fn a_pause_that_holds_each_epoch_until_its_close_is_caught() {
        let is_slow = |plant| {
            let trial = Trial { plant, full_saves: true, ..Trial::on(16) };
            ON_16.exceeded_by(&[trial.run().unwrap()]).contains(&"to_compute")
        };
        assert!(is_slow(Some(Bug::PauseUntilClose)));
        assert!(!is_slow(None));
    }
}

//! The cluster simulator's share of the test command. `cargo xtask sim cluster --seeds 10000` is
//! the whole of it.

use rayon::prelude::*;
use tidewater_sim::Options;
use tidewater_sim::cluster::{
    Arguments, Ending, Overrides, Scenario, explore, measure_traffic, run,
};

/// Every seed that ever failed: the simulator's edition, the ending if one was asked for, and the
/// seeds. `journal/bugs-found-by-the-simulator.md` tells what each found.
const ONCE_FAILED: &[(u32, Option<Ending>, &[u64])] = &[
    (1, None, &[25, 98, 695, 880, 978, 986, 1171, 1227]),
    (1, Some(Ending::Lingering), &[1027, 2254, 2471, 2958]),
    (2, None, &[38, 2763, 4894]),
    (4, None, &[4544, 8457, 8514]),
    (6, None, &[1086, 1278, 2335, 2474, 2508, 2744, 2950]),
    (8, None, &[27, 103_912, 120_846, 122_552, 124_001]),
];

fn first_seeds(count: u64) -> Arguments {
    Arguments {
        options: Options { seeds: Some(count), ..Options::default() },
        ..Arguments::default()
    }
}

#[test]
fn every_promise_holds_through_storms_that_exercise_every_kind_of_recovery() {
    let (failures, coverage) = explore(&first_seeds(400), None);
    assert_eq!(failures, []);
    for what in [
        "bulk loads saved afresh",
        "chains extended after a restore",
        "checkpoints dropped",
        "checkpoints sealed",
        "clusters of 128 or more",
        "clusters made whole again",
        "disks rebuilt",
        "disks replaced on readiness",
        "early announcements",
        "endings without the leader",
        "epochs announced again after a cold restore",
        "epochs told apart by their chain alone",
        "fault blackout",
        "fault deleted fragments",
        "fault restored machine",
        "fault rewound disk",
        "fault rolled-back disk",
        "fault slow disks",
        "fault wiped disk",
        "fragments repaired",
        "generations beside another replica",
        "increments sealed",
        "latest epochs told",
        "look-ups",
        "refusals",
        "resizes finished",
        "restarts on slow disks",
        "engines after a restart",
        "engines restored",
        "seals that keep epochs for another replica",
        "slow elections",
        "stops on a failed sync",
        "torn writes",
        "unknown outcomes",
    ] {
        assert!(coverage.runs_with(what) > 0, "no run had any {what}");
    }
}

#[test]
fn every_promise_holds_when_a_cluster_of_one_grows_and_its_machines_are_restored_from_backups() {
    let mut arguments = Arguments { resize: true, ..first_seeds(200) };
    arguments.options.machines = Some(1);
    let (failures, coverage) = explore(&arguments, None);
    assert_eq!(failures, []);
    assert!(coverage.runs_with("fault restored machine") > 0);
}

#[test]
fn every_promise_holds_when_growths_are_refused_while_members_are_away() {
    let mut arguments = Arguments { resize: true, vet_growth: true, ..first_seeds(30) };
    arguments.options.machines = Some(3);
    let (failures, coverage) = explore(&arguments, None);
    assert_eq!(failures, []);
    assert!(coverage.runs_with("refusals to grow") > 0);
    assert!(coverage.runs_with("resizes finished") > 0);
}

#[test]
fn every_promise_holds_when_workers_have_started_on_closes_that_are_then_lost() {
    let (failures, coverage) = explore(&Arguments { guesses: true, ..first_seeds(40) }, None);
    assert_eq!(failures, []);
    assert!(coverage.runs_with("wrong guesses") >= 10);
}

#[test]
fn every_promise_holds_when_batches_that_were_forecast_are_held_up() {
    let arguments = Arguments { guesses: true, forecasts: true, sparse: true, ..first_seeds(96) };
    let (failures, coverage) = explore(&arguments, None);
    assert_eq!(failures, []);
    assert!(coverage.runs_with("forecasts upset") >= 4);
}

#[test]
fn every_promise_holds_when_zones_fail_together_and_are_rearranged() {
    let (failures, coverage) = explore(&Arguments { zones: true, ..first_seeds(80) }, None);
    assert_eq!(failures, []);
    for what in ["faults aimed at a zone", "rearrangements", "resizes finished"] {
        assert!(coverage.runs_with(what) > 0, "no run had any {what}");
    }
}

#[test]
fn every_promise_holds_while_a_straggler_is_being_relieved() {
    let (failures, coverage) = explore(&Arguments { straggler: true, ..first_seeds(100) }, None);
    assert_eq!(failures, []);
    assert!(coverage.runs_with("generations that relieve a slow node") > 0);
}

#[test]
fn a_majority_recovers_in_time_while_the_rest_go_on_losing_packets() {
    let (failures, coverage) = explore(&Arguments { lossy: true, ..first_seeds(80) }, None);
    assert_eq!(failures, []);
    assert!(coverage.runs_with("generations that leave poor links") > 0);
}

#[test]
fn a_cut_that_is_planned_in_a_lull_holds_nothing_of_the_next_epoch() {
    let (failures, coverage) = explore(&Arguments { lulls: true, ..first_seeds(40) }, None);
    assert_eq!(failures, []);
    assert!(coverage.runs_with("late cuts") > 0);
}

#[test]
fn every_promise_holds_while_workers_are_dealt_unevenly() {
    assert_eq!(explore(&Arguments { starved: true, ..first_seeds(60) }, None).0, []);
}

#[test]
fn no_build_contradicts_an_announcement_and_every_failure_of_the_job_is_cured() {
    let (failures, coverage) = explore(&Arguments { releases: true, ..first_seeds(80) }, None);
    assert_eq!(failures, []);
    for what in [
        "builds refused",
        "job changes",
        "job changes from an earlier checkpoint",
        "jobs halted by a failure",
        "jobs halted by a run that differs",
        "upgrades",
        "upgrades undone",
    ] {
        assert!(coverage.runs_with(what) > 0, "no run had any {what}");
    }
}

#[test]
fn every_promise_holds_while_two_builds_run_side_by_side() {
    let arguments = Arguments { rollouts: true, ..first_seeds(60) };
    let (failures, coverage) = explore(&arguments, None);
    assert_eq!(failures, []);
    let formats = ["formats raised by a rollout", "folders of a later format"];
    let formats = formats.into_iter().filter(|_| cfg!(feature = "planted-bugs"));
    for what in formats.chain(["take-overs", "rollouts undone"]) {
        assert!(coverage.runs_with(what) > 0, "no run had any {what}");
    }
    // Only about one run in forty has each of these, so further seeds are checked until one has.
    for what in ["builds refused", "rollouts back"] {
        let runs = |seed| {
            let result = run(arguments.scenario(seed, None));
            assert_eq!(result.violation, None, "seed {seed}");
            result.coverage.runs_with(what)
        };
        let has_any = |first: u64| (first..first + 20).into_par_iter().map(runs).sum::<u64>() > 0;
        let is_covered = coverage.runs_with(what) > 0 || (60..300).step_by(20).any(has_any);
        assert!(is_covered, "no run had any {what}");
    }
}

/// In a run with releases, the deadline for recovery begins only once the build is sound.
#[test]
fn the_seeds_that_draw_releases_recover_in_time_without_them() {
    let earlier = Arguments { edition: Some(7), ..Arguments::default() };
    let has_releases = |&seed: &u64| Arguments::default().scenario(seed, None).has_releases;
    (0..400).into_par_iter().filter(has_releases).for_each(|seed| {
        assert_eq!(run(earlier.scenario(seed, None)).violation, None, "seed {seed}");
    });
}

#[test]
fn initial_nodes_that_are_wiped_and_cut_off_never_form_a_second_cluster() {
    let mut wipes = 0;
    for machines in 1..=3 {
        let mut arguments = Arguments { resize: true, ..first_seeds(40) };
        arguments.options.machines = Some(machines);
        let (failures, coverage) = explore(&arguments, None);
        assert_eq!(failures, [], "with {machines} initial nodes");
        wipes += coverage.runs_with("wipes of all the initial nodes");
    }
    assert!(wipes > 0);
}

fn among_strangers(seeds: u64) -> Arguments {
    let mut arguments = Arguments { strangers: true, resize: true, ..first_seeds(seeds) };
    arguments.options.machines = Some(5);
    arguments
}

#[test]
fn every_promise_holds_while_a_node_of_another_cluster_talks_and_removed_nodes_lie() {
    for sparse in [false, true] {
        let (failures, coverage) = explore(&Arguments { sparse, ..among_strangers(20) }, None);
        assert_eq!(failures, []);
        assert!(coverage.runs_with("lies from removed nodes") > 0);
    }
}

#[test]
fn every_promise_holds_when_control_traffic_keeps_to_the_grid() {
    let mut arguments = Arguments { sparse: true, ..first_seeds(60) };
    arguments.options.machines = Some(11);
    assert_eq!(explore(&arguments, None).0, []);
}

#[test]
fn every_promise_holds_when_small_batches_are_forwarded_to_the_leader() {
    let forwarding = Arguments { forward: true, ..first_seeds(100) };
    assert_eq!(explore(&forwarding, None).0, []);
    // No client can tell that its batch was forwarded, but the run is another.
    let fingerprint = |arguments: &Arguments| run(arguments.scenario(0, None)).fingerprint;
    assert_ne!(fingerprint(&forwarding), fingerprint(&Arguments::default()));
}

/// See `journal/bugs/four-of-seven-on-tight-disks-refuse-input.md`.
#[test]
fn four_nodes_of_seven_on_tight_disks_take_input_again() {
    let arguments = Arguments { tight_disks: true, edition: Some(12), ..Arguments::default() };
    assert_eq!(run(arguments.scenario(940_172, None)).violation, None);
}

/// In the first, no checkpoint was tried. In the others, each leader resigned before it had made one.
#[test]
fn seeds_that_once_failed_with_tight_disks_pass() {
    let arguments = Arguments { tight_disks: true, edition: Some(10), ..Arguments::default() };
    let results = [8, 301, 520_269].map(|seed| run(arguments.scenario(seed, None)));
    results.iter().for_each(|result| assert_eq!(result.violation, None));
    for what in ["refusals for room", "refusals to run ahead"] {
        assert!(results.iter().any(|it| it.coverage.runs_with(what) > 0), "no run had any {what}");
    }
}

/// See `journal/bugs/resize-and-checkpoint-stall-on-full-disks.md`.
#[test]
fn a_resize_at_a_bare_majority_on_full_disks_does_not_hold_up_input_for_over_30_s() {
    let arguments =
        Arguments { tight_disks: true, releases: true, edition: Some(11), ..Arguments::default() };
    assert_eq!(run(arguments.scenario(9_500_591, None)).violation, None);
}

/// Input waited for a checkpoint, and that for a replica, for a member that could not save, for its
/// budget to grow on slow disks, for a disk that had refused a chunk, and for a removal.
#[test]
fn seeds_whose_checkpoints_were_once_late_on_tight_disks_pass() {
    let arguments = Arguments { tight_disks: true, edition: Some(11), ..Arguments::default() };
    for seed in [810_665, 811_615, 811_720, 811_544, 820_701] {
        assert_eq!(run(arguments.scenario(seed, None)).violation, None, "seed {seed}");
    }
}

#[test]
fn every_promise_holds_with_other_timeouts() {
    let arguments = Arguments { timings: true, edition: Some(10), ..first_seeds(20) };
    assert_eq!(explore(&arguments, None).0, []);
}

#[test]
fn a_machine_that_is_resumed_from_a_snapshot_stops_and_harms_no_other() {
    let (failures, coverage) = explore(&Arguments { resume: true, ..first_seeds(24) }, None);
    assert_eq!(failures, []);
    assert!(
        coverage.runs_with("leaders resumed") > 0 && coverage.runs_with("followers resumed") > 0
    );
}

/// In two, a stale node fetched false entries. In the last, an idle leader gave the same stamps again.
#[test]
fn seeds_that_once_failed_with_a_resumed_machine_pass() {
    let arguments = Arguments { resume: true, edition: Some(8), ..Arguments::default() };
    [16, 116, 195].par_iter().for_each(|&seed| {
        assert_eq!(run(arguments.scenario(seed, None)).violation, None, "seed {seed}");
    });
}

/// In all but the first, the state outgrows the guess from which its checkpoint's pace is worked out.
#[test]
fn seeds_that_once_trimmed_their_input_late_trim_it_in_time() {
    let arguments = Arguments { resume: true, edition: Some(8), ..Arguments::default() };
    let late_trims = |&seed: &u64| {
        let result = run(arguments.scenario(seed, None));
        assert_eq!(result.violation, None, "seed {seed}");
        result.coverage.runs_with("late trims")
    };
    let late: u64 = [1577, 1594, 1600, 2154, 2245, 2438, 2508].par_iter().map(late_trims).sum();
    assert!(late > 0, "no run had to wait for its trim");
}

#[test]
fn short_of_network_disk_or_processor_time_the_cluster_is_slower_and_nothing_worse() {
    let (failures, coverage) = explore(&Arguments { overload: true, ..first_seeds(24) }, None);
    assert_eq!(failures, []);
    for what in [
        "batches of a backfill",
        "bulk loads",
        "checkpoints sealed",
        "minorities lost during a backfill",
        "refusals",
    ] {
        assert!(coverage.runs_with(what) > 0, "no run had any {what}");
    }
}

/// `journal/finite-resources.md` tells what each found.
#[test]
fn seeds_that_once_failed_with_finite_resources_pass() {
    let arguments = Arguments { overload: true, edition: Some(8), ..Arguments::default() };
    [
        0, 13, 40, 65, 76, 209, 366, 482, 592, 704, 732, 790, 1255, 1624, 1672, 10_344, 20_491,
        50_302, 940_473,
    ]
    .par_iter()
    .for_each(|&seed| {
        assert_eq!(run(arguments.scenario(seed, None)).violation, None, "seed {seed}");
    });
}

#[test]
fn the_job_is_changed_and_mended_with_finite_resources_too() {
    let (failures, coverage) =
        explore(&Arguments { overload: true, releases: true, ..first_seeds(8) }, None);
    assert_eq!(failures, []);
    assert!(coverage.runs_with("job changes") > 0);
}

/// In the first, the budget once left out the second hop of what is relayed.
#[test]
fn on_the_grid_a_backfill_costs_no_more_than_its_relays_need() {
    let mut arguments = Arguments { overload: true, sparse: true, forward: true, ..first_seeds(4) };
    arguments.options.seed = Some(31_061_044);
    assert_eq!(explore(&arguments, None).0, []);
}

/// The bad links of a node that was being added once kept the workers on a lossy minority.
#[test]
fn a_bare_majority_on_lossy_links_drops_a_lossy_minority_while_nodes_are_being_added() {
    let arguments = Arguments { resize: true, resume: true, ..Arguments::default() };
    assert_eq!(run(arguments.scenario(720_029, None)).violation.map(|it| it.to_string()), None);
}

/// See `journal/bugs/backfill-on-the-grid-is-refused-for-long.md`.
#[test]
fn on_the_grid_a_bare_majority_takes_a_backfill_within_30_s() {
    let overrides = Overrides { batch_kib: Some(512), ..Overrides::default() };
    let mut arguments = Arguments { sparse: true, overrides, ..Arguments::default() };
    arguments.options.machines = Some(9);
    // The first two showed it. It takes a lossy minority, which the others are therefore given.
    let lossy = Arguments { lossy: true, ..arguments.clone() };
    let first_seen = [89_000_181, 89_000_220].map(|seed| (seed, &arguments));
    let others = (89_000_001..89_000_017).map(|seed| (seed, &lossy));
    first_seen.into_iter().chain(others).par_bridge().for_each(|(seed, arguments)| {
        let violation = run(arguments.scenario(seed, None)).violation.map(|it| it.to_string());
        let is_sought = |it: &String| it.contains("batches in doubt") || it.contains("waste");
        assert_eq!(violation.filter(is_sought), None, "seed {seed}");
    });
}

/// See `journal/bugs/backfill-on-the-grid-sends-too-much.md`.
#[test]
fn on_the_grid_a_backfill_through_every_node_keeps_to_its_budget() {
    let overrides = Overrides {
        link_mbit: Some(10),
        backfill_mib: Some(18),
        batch_kib: Some(2048),
        streams: Some(9),
        gateways: Some(4),
        hops: Some(2),
        ..Overrides::default()
    };
    let mut arguments = Arguments { sparse: true, overrides, ..Arguments::default() };
    arguments.options.machines = Some(4);
    (3..100).into_par_iter().for_each(|seed| {
        let violation = run(arguments.scenario(seed, None)).violation.map(|it| it.to_string());
        assert_eq!(violation.filter(|it| it.contains("bytes of messages")), None, "seed {seed}");
    });
}

/// Slows every link of 16 sound machines to 2 Mbit/s, unless `backfill` says less, as that begins.
/// Returns in how many of eight runs `what` happens.
fn runs_on_slowed_links_with(what: &str, backfill: Overrides) -> u64 {
    let overrides =
        Overrides { link_mbit: backfill.link_mbit.or(Some(2)), backfill_mib: Some(16), ..backfill };
    let mut arguments = Arguments { overrides, ..first_seeds(8) };
    (arguments.options.machines, arguments.options.workers) = (Some(16), Some(16));
    let (failures, coverage) = explore(&arguments, None);
    assert_eq!(failures, []);
    coverage.runs_with(what)
}

/// See `journal/bugs/shared-load-causes-an-election-or-a-generation.md`, for the next test too.
#[test]
fn links_that_all_slow_down_at_once_cause_no_election() {
    let (batch_kib, streams, gateways, observe) = (Some(512), Some(16), Some(16), Some(15));
    let backfill = Overrides { batch_kib, streams, gateways, observe, ..Overrides::default() };
    let runs = runs_on_slowed_links_with("needless elections", backfill);
    assert!(runs == 0, "shared load caused an election in {runs} runs");
    let first_seen = Arguments { overload: true, ..Arguments::default() }.scenario(69_095, None);
    assert_eq!(run(first_seen).violation, None);
}

#[test]
fn uploads_that_fill_a_slow_link_cause_no_generation() {
    let (batch_kib, streams, gateways, observe) = (Some(64), Some(64), Some(1), Some(30));
    let backfill = Overrides { batch_kib, streams, gateways, observe, ..Overrides::default() };
    let runs = runs_on_slowed_links_with("needless generations", backfill);
    assert!(runs == 0, "shared load caused a generation in {runs} runs");
}

/// See `journal/bugs/replay-with-a-straggler-is-late.md`.
#[test]
#[should_panic(expected = "the recovery is late")]
fn known_bug_a_majority_that_needs_a_very_slow_node_replays_for_too_long() {
    let arguments = Arguments { straggler: true, edition: Some(12), ..Arguments::default() };
    let broken = run(arguments.scenario(1_216_987, None)).violation.map(|it| it.promise);
    assert!(broken != Some(tidewater_sim::cluster::Promise::Completion), "the recovery is late");
}

/// See `journal/bugs/links-too-slow-for-heartbeats.md`, for the next test too.
#[test]
fn links_on_which_no_frame_arrives_for_a_second_cause_no_election() {
    let (batch_kib, streams, gateways, observe) = (Some(512), Some(16), Some(16), Some(15));
    let backfill = Overrides { batch_kib, streams, gateways, observe, ..Overrides::default() };
    let backfill = Overrides { link_mbit: Some(1), ..backfill };
    let runs = runs_on_slowed_links_with("needless elections", backfill);
    assert!(runs == 0, "shared load caused an election in {runs} runs");
}

#[test]
#[should_panic(expected = "shared load caused a generation")]
fn known_bug_uploads_that_leave_no_room_for_heartbeats_cause_a_generation() {
    let (batch_kib, streams, gateways, observe) = (Some(64), Some(256), Some(1), Some(40));
    let backfill = Overrides { batch_kib, streams, gateways, observe, ..Overrides::default() };
    let backfill = Overrides { link_mbit: Some(1), ..backfill };
    let runs = runs_on_slowed_links_with("needless generations", backfill);
    assert!(runs == 0, "shared load caused a generation in {runs} runs");
}

#[test]
fn a_seed_gives_the_same_run_every_time_with_finite_resources_too() {
    let result = || run(Arguments { overload: true, ..Arguments::default() }.scenario(65, None));
    assert_eq!(result(), result());
}

#[test]
fn seeds_that_once_failed_pass() {
    for &(edition, ending, seeds) in ONCE_FAILED {
        let arguments = Arguments { edition: Some(edition), ending, ..Arguments::default() };
        seeds.par_iter().for_each(|&seed| {
            assert_eq!(run(arguments.scenario(seed, None)).violation, None, "seed {seed}");
        });
    }
}

#[test]
fn a_member_that_joins_after_its_bases_digest_has_aged_out_does_not_halt_the_job() {
    let arguments = Arguments { edition: Some(12), ..Arguments::default() };
    assert_eq!(run(arguments.scenario(920_004, None)).violation, None);
}

#[test]
fn a_rollout_back_to_a_build_that_the_format_has_passed_is_called_off() {
    let arguments = Arguments { rollouts: true, edition: Some(12), ..Arguments::default() };
    assert_eq!(run(arguments.scenario(1_202_668, None)).violation, None);
}

/// These found links that stayed broken because neither end was the other's neighbour.
#[test]
fn seeds_that_once_failed_with_relays_pass() {
    let options = Options { machines: Some(36), workers: Some(40), ..Options::default() };
    let ending = Some(Ending::Lingering);
    let arguments = Arguments { options, edition: Some(2), ending, ..Arguments::default() };
    [7, 114, 129, 181, 196, 290].par_iter().for_each(|&seed| {
        assert_eq!(run(arguments.scenario(seed, None)).violation, None, "seed {seed}");
    });
}

#[test]
fn seeds_that_once_failed_with_many_links_broken_pass() {
    let options = Options { machines: Some(52), workers: Some(20), ..Options::default() };
    let (edition, ending) = (Some(4), Some(Ending::Lingering));
    let arguments = Arguments { options, edition, ending, ..Arguments::default() };
    [296, 354].par_iter().for_each(|&seed| {
        assert_eq!(run(arguments.scenario(seed, None)).violation, None, "seed {seed}");
    });
}

#[test]
fn seeds_that_once_failed_while_resizing_pass() {
    let arguments = Arguments { resize: true, edition: Some(5), ..Arguments::default() };
    [118, 133, 994, 1269, 1720, 2133, 2188].par_iter().for_each(|&seed| {
        assert_eq!(run(arguments.scenario(seed, None)).violation, None, "seed {seed}");
    });
}

#[test]
fn seeds_that_once_failed_with_releases_pass() {
    let arguments = Arguments { releases: true, edition: Some(8), ..Arguments::default() };
    [2281, 3794, 3933, 200_224].par_iter().for_each(|&seed| {
        assert_eq!(run(arguments.scenario(seed, None)).violation, None, "seed {seed}");
    });
}

#[test]
fn the_seed_that_once_gave_workers_to_nodes_of_a_replaced_build_passes() {
    let arguments = Arguments { slow_disks: true, edition: Some(8), ..Arguments::default() };
    assert_eq!(run(arguments.scenario(320_473, None)).violation, None);
}

#[test]
fn the_seed_that_once_replayed_too_slowly_while_congested_passes() {
    let mut arguments = Arguments { resize: true, edition: Some(5), ..Arguments::default() };
    arguments.options.machines = Some(2);
    assert_eq!(run(arguments.scenario(913, None)).violation, None);
}

#[test]
fn the_seed_whose_replay_once_waited_for_a_repair_passes() {
    let arguments = Arguments { straggler: true, edition: Some(6), ..Arguments::default() };
    assert_eq!(run(arguments.scenario(219, None)).violation, None);
}

#[test]
fn seeds_that_once_failed_with_a_retired_initial_node_pass() {
    let options = Options { machines: Some(1), ..Options::default() };
    let arguments = Arguments { options, resize: true, edition: Some(6), ..Arguments::default() };
    for seed in [403, 785] {
        assert_eq!(run(arguments.scenario(seed, None)).violation, None, "seed {seed}");
    }
}

#[test]
fn seeds_that_once_failed_when_a_cluster_outgrew_its_initial_nodes_pass() {
    let of_one =
        [124, 194, 196, 198, 326, 367, 381, 417, 532, 595, 2317, 2477].map(|seed| (1, seed));
    of_one.into_par_iter().chain([(2, 175), (2, 417)]).for_each(|(machines, seed)| {
        let mut arguments = Arguments { resize: true, edition: Some(8), ..Arguments::default() };
        arguments.options.machines = Some(machines);
        assert_eq!(run(arguments.scenario(seed, None)).violation, None, "seed {seed}");
    });
}

#[test]
fn a_seed_gives_the_same_run_every_time_and_on_any_thread() {
    let report = |seed| run(Arguments::default().scenario(seed, None));
    let side_by_side: Vec<_> = (0..16).into_par_iter().map(report).collect();
    assert_eq!((0..16).map(report).collect::<Vec<_>>(), side_by_side);
    assert!(side_by_side.windows(2).all(|pair| pair[0].fingerprint != pair[1].fingerprint));
}

#[test]
fn clusters_of_one_and_two_keep_the_promises_too() {
    for machines in [1, 2] {
        let mut arguments = first_seeds(40);
        arguments.options.machines = Some(machines);
        assert_eq!(explore(&arguments, None).0, []);
    }
}

#[test]
fn without_faults_forty_iterations_take_at_least_forty_rounds_of_progress() {
    let traffic = measure_traffic(Scenario::without_faults(4, 16)).unwrap();
    assert!(traffic.progress_messages >= 80.0 && traffic.data_messages >= 40.0, "{traffic:?}");
}

#[cfg(feature = "planted-bugs")]
mod planted {
    use std::panic::catch_unwind;

    use tidewater_sim::cluster::{Bug, Promise};

    use super::*;

    /// Whether some seed shows `bug` to break `promise`. A panic does not count.
    fn is_caught(bug: Bug, promise: Promise) -> bool {
        is_caught_with(&Arguments::default(), bug, promise)
    }

    fn is_caught_with(arguments: &Arguments, bug: Bug, promise: Promise) -> bool {
        let scenarios = (0..2000).map(|seed| arguments.scenario(seed, Some(bug)));
        scenarios.filter(|scenario| scenario.machines() <= 7).par_bridge().any(|scenario| {
            let violation = catch_unwind(|| run(scenario).violation).unwrap_or_default();
            violation.is_some_and(|violation| violation.promise == promise)
        })
    }

    /// Whether some seed with finite resources passes, and fails with `symptom` once `bug` is planted.
    fn is_caught_under_overload(bug: Bug, symptom: &str) -> bool {
        let arguments = Arguments { overload: true, ..Arguments::default() };
        let violation = |seed, bug| run(arguments.scenario(seed, bug)).violation;
        (0..100).any(|seed| {
            violation(seed, Some(bug)).is_some_and(|it| it.detail.starts_with(symptom))
                && violation(seed, None).is_none()
        })
    }

    #[test]
    fn the_collapse_that_comes_of_treating_late_as_lost_is_caught() {
        assert!(is_caught_under_overload(Bug::LateIsLost, "waste"));
    }

    #[test]
    fn believing_a_stranger_is_caught() {
        for bug in [Bug::BelieveOtherClusters, Bug::BelieveRemovedNodes] {
            assert!(is_caught_with(&among_strangers(0), bug, Promise::Completion), "{bug}");
        }
    }

    #[test]
    fn a_deadlock_of_bounded_queues_is_caught() {
        assert!(is_caught_under_overload(Bug::StopReadingWhenFull, "stall"));
    }

    #[test]
    fn acknowledging_before_the_sync_is_caught() {
        assert!(is_caught(Bug::AckBeforeSync, Promise::Durability));
    }

    #[test]
    fn a_forecast_that_is_trusted_without_a_check_is_caught() {
        let arguments = Arguments { guesses: true, forecasts: true, ..Arguments::default() };
        assert!(is_caught_with(&arguments, Bug::UncheckedGuess, Promise::Correctness));
    }

    #[test]
    fn a_survivor_that_is_kept_wrongly_is_caught() {
        for bug in
            [Bug::WrongCut, Bug::KeepsHalfRestored, Bug::KeptAddedKeys, Bug::KeepsReplacedSegments]
        {
            assert!(is_caught(bug, Promise::Correctness), "{bug}");
        }
    }

    #[test]
    fn a_chain_that_is_restored_wrongly_is_caught() {
        for bug in [Bug::UnorderedRestore, Bug::RestoresReplacedSegments] {
            assert!(is_caught(bug, Promise::Correctness), "{bug}");
        }
    }

    #[test]
    fn too_few_fragments_are_caught() {
        assert!(is_caught(Bug::TooFewFragments, Promise::Durability));
    }

    #[test]
    fn a_wiped_node_that_votes_is_caught() {
        assert!(is_caught(Bug::WipedNodeVotes, Promise::Durability));
    }

    #[test]
    fn a_descriptor_that_commits_after_its_fragments_were_swept_is_caught() {
        assert!(is_caught(Bug::CommitAfterSweep, Promise::Durability));
    }

    #[test]
    fn initial_nodes_that_form_a_second_cluster_are_caught() {
        let mut arguments = Arguments { resize: true, ..first_seeds(40) };
        arguments.options.machines = Some(1);
        let (failures, _) = explore(&arguments, Some(Bug::InitialNodesFormAgain));
        assert!(format!("{failures:?}").contains("is in a second cluster"));
    }

    #[test]
    fn a_node_that_is_ready_before_it_has_rebuilt_its_fragments_is_caught() {
        assert!(is_caught(Bug::ReadyBeforeRebuilt, Promise::Durability));
    }

    /// A cluster of one that grows, as earlier releases allowed.
    fn grown_cluster(seed: u64, bug: Option<Bug>) -> Scenario {
        let mut arguments = Arguments { resize: true, ..Arguments::default() };
        arguments.options.machines = Some(1);
        arguments.scenario(seed, bug)
    }

    fn loses_a_batch(scenario: Scenario) -> bool {
        run(scenario).violation.is_some_and(|it| it.promise == Promise::Durability)
    }

    /// Among all kinds of fault, only one seed in 1,000 brings the two that it takes together.
    #[test]
    fn a_copy_from_before_the_cluster_grew_that_goes_its_own_way_is_caught() {
        let scenario = |seed, bug| grown_cluster(seed, bug).with_only_restores_and_partitions();
        let is_lost = |&seed: &u64| loses_a_batch(scenario(seed, Some(Bug::CopyVotes)));
        let seed = (0..2000).par_bridge().find_any(is_lost).expect("it is never caught");
        assert!(run(scenario(seed, None)).violation.is_none(), "seed {seed} fails without it");
    }

    /// A lone node can no longer grow. For one that did, no node can prevent this, as
    /// `journal/bugs/restored-founder-forks-the-cluster.md` shows.
    #[test]
    #[should_panic(expected = "a batch was lost")]
    fn known_bug_a_lone_node_that_an_earlier_release_grew_forks_if_restored_without_a_trace() {
        let is_lost = |seed| loses_a_batch(grown_cluster(seed, Some(Bug::TracelessRestore)));
        assert!(!(0..2000).par_bridge().any(is_lost), "a batch was lost");
    }

    #[test]
    fn timeouts_that_never_back_off_are_caught() {
        assert!(is_caught(Bug::NoBackoff, Promise::Completion));
    }

    #[test]
    fn an_election_with_a_deadline_is_caught() {
        assert!(is_caught(Bug::ElectionDeadline, Promise::Completion));
    }

    #[test]
    fn a_cut_that_is_made_after_the_next_epoch_has_begun_is_caught() {
        let arguments = Arguments { lulls: true, ..Arguments::default() };
        assert!(is_caught_with(&arguments, Bug::IgnoredPause, Promise::Correctness));
    }

    #[test]
    fn a_restore_that_loses_an_increments_removals_is_caught() {
        assert!(is_caught(Bug::LostRemovals, Promise::Correctness));
    }

    #[test]
    fn a_restore_that_skips_an_increments_operations_is_caught() {
        assert!(is_caught(Bug::SkippedOperations, Promise::Correctness));
    }

    #[test]
    fn a_stale_generation_that_is_accepted_is_caught() {
        assert!(is_caught(Bug::StaleGeneration, Promise::Correctness));
    }

    #[test]
    fn a_connection_that_opens_without_proof_is_caught() {
        let arguments = Arguments { resume: true, ..Arguments::default() };
        assert!(is_caught_with(&arguments, Bug::OpenWithoutProof, Promise::Durability));
    }

    #[test]
    fn a_resumed_leaders_queue_that_outlives_its_office_is_caught() {
        // It shows only where the leader and its laggards are a minority, which takes room.
        let options = Options { machines: Some(7), workers: Some(4), ..Options::default() };
        let arguments = Arguments { options, resume: true, ..Arguments::default() };
        let misleads = |seed| {
            let violation = run(arguments.scenario(seed, Some(Bug::QueueOutlivesOffice))).violation;
            violation.is_some_and(|it| it.to_string().contains("has replaced an entry"))
        };
        assert!((0..2000).par_bridge().any(misleads));
    }

    fn releases() -> Arguments {
        Arguments { releases: true, ..Arguments::default() }
    }

    #[test]
    fn builds_that_cannot_be_told_apart_are_caught() {
        assert!(is_caught_with(&releases(), Bug::UnnamedBuild, Promise::Correctness));
    }

    #[test]
    fn a_node_that_names_an_old_epoch_as_the_latest_is_caught() {
        assert!(is_caught(Bug::StaleReads, Promise::Consistency));
    }

    #[test]
    fn a_look_up_that_does_not_wait_for_the_announcement_is_caught() {
        assert!(is_caught(Bug::AnswersBeforeCommit, Promise::Finality));
    }

    #[test]
    fn answers_from_a_run_that_differs_from_the_announced_one_are_caught() {
        assert!(is_caught_with(&releases(), Bug::UncheckedReplay, Promise::Correctness));
    }

    #[test]
    fn an_upgrade_whose_digests_are_not_compared_is_caught() {
        assert!(is_caught_with(&releases(), Bug::TrustedUpgrade, Promise::Correctness));
    }

    #[test]
    fn a_rollout_that_is_trusted_or_raises_the_format_early_is_caught() {
        let rollouts = Arguments { rollouts: true, ..Arguments::default() };
        assert!(is_caught_with(&rollouts, Bug::TrustedUpgrade, Promise::Correctness));
        assert!(is_caught_with(&rollouts, Bug::EarlyFormat, Promise::Consistency));
    }

    #[test]
    fn a_failure_that_starts_no_recovery_is_caught() {
        assert!(is_caught_with(&releases(), Bug::IgnoredFailure, Promise::Completion));
    }

    #[test]
    fn a_chain_that_lets_a_subscriber_cross_into_a_restored_history_is_caught() {
        assert!(is_caught(Bug::ChainForgetsThePast, Promise::Finality));
    }

    #[test]
    fn a_checkpoint_that_omits_loop_state_is_caught() {
        assert!(is_caught(Bug::UnsavedLoopState, Promise::Correctness));
    }
}

/// Its saver gave an older replica a head start to restore, though that had nothing to restore.
#[test]
fn a_replica_that_is_to_make_room_on_the_disks_does_not_wait_for_an_older_one() {
    let arguments = Arguments { tight_disks: true, edition: Some(11), ..Arguments::default() };
    assert_eq!(run(arguments.scenario(940_295, None)).violation, None);
}

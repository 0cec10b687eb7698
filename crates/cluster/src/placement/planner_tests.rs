//! The planner's choices, each followed until the cluster has settled.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::*;

/// A cluster that has settled with every node present.
fn settled(nodes: usize, replicas: usize) -> Survey {
    settled_on(nodes, replicas, nodes.div_ceil(replicas))
}

fn settled_on(nodes: usize, replicas: usize, most_members: usize) -> Survey {
    let health = NodeHealth {
        incarnation: Some(Incarnation(1)),
        stopped: None,
        is_voter: true,
        zone: None,
        presence: Presence::Present,
        lacks_disks: false,
        lacks_memory: false,
        burden: 0,
        noise: 0,
        holds_workers: false,
        can_roll_back: false,
        penalty: 0,
        is_suppressed: false,
        stolen: 0,
        slowness: 0,
        may_stand_by: true,
    };
    let mut survey = Survey {
        leader: NodeId(0),
        nodes: vec![health; nodes],
        broken_links: BTreeSet::new(),
        poor_links: BTreeSet::new(),
        straggler: None,
        failed_checkups: BTreeSet::new(),
        has_long_replay: false,
        has_unreadable: false,
        most_members,
        fewest_that_hold: 1,
        mixed: None,
        wanted: replicas,
        replicas: vec![Running::default(); replicas],
    };
    assert_eq!(settle(&mut survey).len(), replicas);
    survey
}

/// Applies changes until there are none, and returns each one's replica and nodes.
fn settle(survey: &mut Survey) -> Vec<(u32, Vec<u32>)> {
    let mut history = Vec::new();
    while let Some(Change { replica, members, .. }) = next_change(survey) {
        history.push((replica, members.iter().map(|member| member.node.0).collect()));
        for member in &members {
            let health = &mut survey.nodes[member.node.index()];
            (health.holds_workers, health.can_roll_back) = (true, true);
        }
        let threshold = Threshold { least_gain: 30, ..Threshold::default() };
        survey.replicas[replica as usize] = Running { members, threshold, ..Running::default() };
        assert!(history.len() < 10, "it never settles: {history:?}");
    }
    history
}

fn set(survey: &mut Survey, nodes: &[usize], presence: Presence) {
    nodes.iter().for_each(|&node| survey.nodes[node].presence = presence);
}

/// These `nodes` have lost their workers, and have only now returned.
fn just_back(mut survey: Survey, nodes: &[usize]) -> Survey {
    set(&mut survey, nodes, Presence::Gone);
    settle(&mut survey);
    set(&mut survey, nodes, Presence::Present);
    survey
}

#[test]
fn a_long_recovery_gets_every_node_that_is_left_unless_a_replica_is_sound() {
    let members_after = |gone: &[usize], has_long_replay| {
        let mut survey = Survey { has_long_replay, ..settled(16, 2) };
        set(&mut survey, gone, Presence::Gone);
        settle(&mut survey);
        Vec::from_iter(survey.replicas.iter().map(|it| it.members.len()))
    };
    assert_eq!(members_after(&[0, 2, 1, 3, 5, 7, 9], false), [6, 0]);
    assert_eq!(members_after(&[0, 2, 1, 3, 5, 7, 9], true), [9, 0]);
    assert_eq!(members_after(&[1, 3, 0, 2, 4, 6, 8], true), [9, 0]);
    assert_eq!(members_after(&[1, 3, 5, 7, 9], true), [8, 0]);
    assert_eq!(members_after(&[0, 1], true), [7, 7]);
}

#[test]
fn of_several_broken_replicas_the_oldest_that_can_roll_back_is_mended_first() {
    for (nodes, is_large) in [(16, false), (32, true)] {
        let mut survey = settled(nodes, 4);
        survey.replicas[1].as_owner = Some(Generation(9));
        survey.replicas[2].as_owner = Some(Generation(3));
        let first = |survey: &Survey| next_change(survey).map(|it| (it.replica, it.is_awaited));
        set(&mut survey, &[4, 5, 6], Presence::Gone);
        assert_eq!(first(&survey), Some((2, false)), "the last replica serves the clients");
        set(&mut survey, &[7], Presence::Gone);
        assert_eq!(first(&survey), Some((2, is_large)));
        survey.fewest_that_hold = nodes / 8;
        assert_eq!(first(&survey), Some((2, false)), "uneven shares might not fit");
    }
}

#[test]
fn a_lone_member_does_not_pass_for_sound_for_having_no_links_to_other_members() {
    let mut survey = settled(3, 2);
    survey.replicas[0] = Running::default();
    survey.poor_links.insert((survey.leader, NodeId(1)));
    assert_eq!(survey.poorly_linked(), [NodeId(1)].into());
}

#[test]
fn a_quiet_node_keeps_its_workers_and_a_gone_one_loses_it() {
    let mut survey = settled(3, 1);
    set(&mut survey, &[2], Presence::Quiet);
    assert_eq!(settle(&mut survey), []);
    set(&mut survey, &[2], Presence::Gone);
    assert_eq!(settle(&mut survey), [(0, vec![0, 1])]);
}

#[test]
fn a_restarted_node_needs_a_new_generation_though_the_nodes_are_the_same() {
    let mut survey = settled(3, 1);
    survey.nodes[1].incarnation = Some(Incarnation(2));
    assert_eq!(settle(&mut survey), [(0, vec![0, 1, 2])]);
}

#[test]
fn a_partial_partition_costs_only_the_node_at_its_centre() {
    let mut survey = settled(5, 1);
    survey.broken_links = [(NodeId(1), NodeId(2)), (NodeId(1), NodeId(4))].into();
    assert_eq!(settle(&mut survey), [(0, vec![0, 2, 3, 4])]);
}

#[test]
fn whichever_links_of_two_nodes_in_five_are_poor_the_rest_get_a_generation_without_any() {
    let pairs = Vec::from_iter((0..5).flat_map(|one| (one + 1..5).map(move |other| (one, other))));
    for (lossy, chosen) in pairs.iter().flat_map(|it| (1..1 << 7).map(move |chosen| (it, chosen))) {
        let theirs = pairs
            .iter()
            .filter(|it| [it.0, it.1].iter().any(|&end| end == lossy.0 || end == lossy.1));
        let poor = (0..).zip(theirs).filter(|(bit, _)| chosen >> bit & 1 == 1);
        let mut survey = settled(5, 1);
        survey.poor_links = poor.map(|(_, &(one, other))| (NodeId(one), NodeId(other))).collect();
        settle(&mut survey);
        let is_idle = |node| !survey.is_member(node);
        assert!(survey.poor_links.iter().all(|it| is_idle(it.0) || is_idle(it.1)), "{survey:?}");
    }
}

/// Whether workers keep off the poor links of three nodes in every seven, which mislead both greedy covers.
fn avoids_misleading_links(sevens: u32) -> bool {
    let links = [(1, 2), (1, 5), (1, 6), (2, 4), (2, 6), (3, 4), (3, 5)];
    (0..7).all(|shift| {
        let mut survey = settled(7 * sevens as usize, 1);
        for (seven, (one, other)) in (0..sevens).flat_map(|it| links.map(|link| (it, link))) {
            let [one, other] = [one, other].map(|end| NodeId(7 * seven + (end + shift) % 7));
            survey.poor_links.insert((one.min(other), one.max(other)));
        }
        settle(&mut survey);
        survey.poor_links.iter().all(|it| !survey.is_member(it.0) || !survey.is_member(it.1))
    })
}

#[test]
fn a_sound_majority_is_found_where_no_greedy_choice_leaves_one() {
    assert!(avoids_misleading_links(1) && avoids_misleading_links(2));
}

#[test]
fn a_sound_majority_is_found_though_over_seven_nodes_must_be_dropped() {
    for sevens in [3, 4, 5, 9] {
        assert!(avoids_misleading_links(sevens), "workers stay on poor links");
    }
}

/// The largest minority is lossy, and each of its nodes has about so many poor links.
fn with_a_lossy_minority(nodes: u32, links_each: u32, seed: u64) -> Survey {
    let hash = |one: u32, other: u32| {
        xxh3_64_with_seed(&(u64::from(one) << 32 | u64::from(other)).to_le_bytes(), seed)
    };
    let mut ids = Vec::from_iter(0..nodes);
    ids.sort_by_key(|&node| hash(node, node));
    let mut survey = settled(nodes as usize, 1);
    for (index, &one) in ids.iter().enumerate().take((nodes as usize - 1) / 2) {
        let is_poor = |&&other: &&u32| hash(one, other) % u64::from(nodes) < links_each.into();
        let links = ids[index + 1..].iter().filter(is_poor);
        survey.poor_links.extend(links.map(|&it| (NodeId(one.min(it)), NodeId(one.max(it)))));
    }
    survey
}

fn finds_the_sound_majority(survey: &Survey) -> bool {
    let dropped = survey.poorly_linked();
    dropped.len() <= survey.nodes.len() / 2
        && survey.poor_links.iter().all(|it| dropped.contains(&it.0) || dropped.contains(&it.1))
}

#[test]
fn whichever_links_of_the_largest_minority_are_poor_the_sound_majority_is_found() {
    for (nodes, seeds) in [(17, 1000), (21, 1000), (65, 100), (301, 10)] {
        for (each, seed) in (2..=12).flat_map(|each| (0..seeds).map(move |seed| (each, seed))) {
            let survey = with_a_lossy_minority(nodes, each, seed);
            assert!(finds_the_sound_majority(&survey), "{nodes} nodes, {each} links, seed {seed}");
        }
    }
}

/// The leader does this at every tick, on the thread that sends its heartbeats.
#[test]
fn the_choice_among_a_thousand_nodes_takes_less_than_a_tick_of_the_leader() {
    let survey = with_a_lossy_minority(1001, 80, 0);
    assert!(survey.poor_links.len() > 29_000);
    let time = |_| {
        let began = std::time::Instant::now();
        assert!(next_change(&survey).is_some());
        began.elapsed()
    };
    assert!((0..20).map(time).any(|it| it.as_millis() < 50));
}

/// See `journal/bugs/greedy-choice-misses-the-sound-majority.md`.
#[test]
fn a_sound_majority_is_found_among_hundreds_of_lossy_nodes() {
    for seed in 0..4 {
        let survey = with_a_lossy_minority(1001, 12, seed);
        assert!(finds_the_sound_majority(&survey), "workers stay on poor links");
    }
}

#[test]
fn the_bad_links_of_a_node_that_is_not_a_voter_cost_the_majority_nothing() {
    let mut survey = settled(4, 1);
    survey.nodes[3].is_voter = false;
    assert_eq!(settle(&mut survey), [(0, vec![0, 1, 2])]);
    survey.broken_links = [(NodeId(0), NodeId(3)), (NodeId(1), NodeId(3))].into();
    survey.poor_links = [(NodeId(0), NodeId(2)), (NodeId(1), NodeId(2))].into();
    assert_eq!(settle(&mut survey), [(0, vec![0, 1])]);
    assert!(survey.has_connected_majority());
}

#[test]
fn a_member_that_is_being_removed_is_not_waited_for_over_a_broken_link() {
    let mut survey = settled(4, 1);
    survey.nodes[3].is_voter = false;
    assert!(!survey.is_broken(0));
    survey.broken_links = [(NodeId(1), NodeId(3))].into();
    assert!(survey.is_broken(0));
}

#[test]
fn a_member_gives_way_to_the_nodes_it_cannot_reach_when_a_majority_needs_them() {
    let mut survey = just_back(settled(5, 1), &[3, 4]);
    set(&mut survey, &[2], Presence::Gone);
    survey.broken_links = [(NodeId(1), NodeId(3)), (NodeId(1), NodeId(4))].into();
    assert_eq!(settle(&mut survey), [(0, vec![0, 3, 4])]);
}

#[test]
fn flap_damping_keeps_a_node_out_unless_a_majority_needs_it() {
    let mut survey = just_back(settled(3, 1), &[2]);
    survey.nodes[2].is_suppressed = true;
    assert_eq!(settle(&mut survey), []);
    set(&mut survey, &[1], Presence::Gone);
    assert_eq!(settle(&mut survey), [(0, vec![0, 2])]);
}

#[test]
fn or_a_replica_needs_it_while_another_runs_without_any_such_node() {
    let mut survey = just_back(settled(6, 2), &[4, 5]);
    (2..6).for_each(|node| survey.nodes[node].is_suppressed = true);
    assert_eq!(settle(&mut survey), []);
    let mut at_home = survey.clone();
    [2, 3, 4].into_iter().for_each(|node| at_home.nodes[node].is_suppressed = false);
    assert_eq!(settle(&mut at_home), [(0, vec![0, 1, 2]), (1, vec![3, 4, 5])]);

    // Each home needs one of the last two, but the first four can spare a node.
    (2..4).for_each(|node| survey.nodes[node].is_suppressed = false);
    assert_eq!(settle(&mut survey), [(0, vec![0, 1, 2]), (1, vec![3, 4, 5])]);
    survey.nodes[4].is_suppressed = false;
    assert_eq!(settle(&mut survey), []);
}

#[test]
fn however_many_replicas_are_regrouped_each_is_started_once() {
    for (nodes, replicas) in [(9, 3), (12, 4)] {
        let (mut survey, damped) = (settled(nodes, replicas), Vec::from_iter(1..=replicas));
        set(&mut survey, &damped, Presence::Gone);
        settle(&mut survey);
        set(&mut survey, &damped, Presence::Present);
        damped.iter().for_each(|&node| survey.nodes[node].is_suppressed = true);
        let history = settle(&mut survey);
        assert_eq!(history.len(), replicas, "{history:?}");
        assert!(survey.replicas.iter().all(|it| it.members.len() == 3), "{history:?}");
    }
}

#[test]
fn whichever_nodes_are_damped_and_then_lost_the_replicas_settle_with_one_running() {
    for (nodes, replicas) in [(4, 2), (6, 2), (7, 2), (9, 2), (9, 3)] {
        for seed in 0..300 {
            let mut survey = settled(nodes, replicas);
            for step in 0..12_u8 {
                let random = xxh3_64_with_seed(&[step], seed);
                for (index, node) in survey.nodes.iter_mut().enumerate().skip(1) {
                    let bits = random >> (4 * index);
                    node.is_suppressed = bits.is_multiple_of(4);
                    let is_gone = step % 2 == 0 && (bits >> 2).is_multiple_of(4);
                    node.presence = if is_gone { Presence::Gone } else { Presence::Present };
                }
                settle(&mut survey);
                let works = |it: u32| {
                    !survey.replicas[it as usize].members.is_empty() && !survey.is_broken(it)
                };
                let has_one = (0..replicas as u32).any(works);
                assert!(has_one || survey.to_spare().is_none(), "{seed}: {survey:?}");
            }
        }
    }
}

#[test]
fn a_straggler_is_relieved_but_not_a_second_one() {
    let mut survey = settled(5, 1);
    survey.straggler = Some(NodeId(3));
    survey.nodes[3].is_suppressed = true;
    assert_eq!(settle(&mut survey), [(0, vec![0, 1, 2, 4])]);
    survey.straggler = Some(NodeId(1));
    assert_eq!(settle(&mut survey), []);
}

#[test]
fn a_failure_in_one_replica_never_disturbs_the_other() {
    let mut survey = settled(8, 2);
    set(&mut survey, &[1], Presence::Gone);
    assert_eq!(settle(&mut survey), [(1, vec![3, 5, 7])]);
    set(&mut survey, &[3], Presence::Gone);
    assert_eq!(settle(&mut survey), [(1, vec![])]);
}

#[test]
fn replicas_merge_when_none_can_run_and_split_when_all_can() {
    let mut survey = settled(6, 2);
    set(&mut survey, &[4, 5], Presence::Gone);
    assert_eq!(settle(&mut survey), [(1, vec![]), (0, vec![0, 1, 2, 3])]);
    set(&mut survey, &[4, 5], Presence::Present);
    assert_eq!(settle(&mut survey), [(0, vec![0, 1, 2]), (1, vec![3, 4, 5])]);
}

#[test]
fn a_replica_that_is_left_on_a_bare_majority_gives_up_one_node_when_the_rest_return() {
    let lost = Vec::from_iter((1..127).filter(|node| node % 4 < 2));
    for still_away in [0, 20] {
        let mut survey = just_back(settled(128, 2), &lost);
        set(&mut survey, &lost[..still_away], Presence::Gone);
        let [(0, first), (1, second)] = &settle(&mut survey)[..] else { panic!("{survey:?}") };
        assert_eq!([first.len(), second.len()], [64 - still_away / 2; 2]);
        assert!(first.iter().all(|&node| !lost.contains(&(node as usize))));
    }
}

#[test]
fn a_large_replica_swaps_its_most_burdened_members_for_spares_if_that_gains_enough() {
    let mut survey = settled(128, 2);
    survey.nodes[2].burden = 30;
    assert_eq!(settle(&mut survey), []);
    (0..20).for_each(|node| survey.nodes[2 * node].burden = 40 - node as u32);
    let even_from = |first| (0, Vec::from_iter((first..128).step_by(2)));
    assert_eq!(settle(&mut survey), [even_from(24)]);
    survey.nodes[24].burden = 40;
    assert_eq!(settle(&mut survey), []);

    set(&mut survey, &[24], Presence::Gone);
    let [(0, members)] = &settle(&mut survey)[..] else { panic!("{survey:?}") };
    assert_eq!((members.len(), &members[..2]), (52, &[22, 26][..]));
    set(&mut survey, &[24], Presence::Present);
    assert_eq!(settle(&mut survey), []);
    set(&mut survey, &Vec::from_iter(65..128), Presence::Gone);
    assert_eq!(settle(&mut survey), [(1, vec![]), (0, Vec::from_iter(0..65))]);
}

#[test]
fn among_many_spares_one_takes_a_lost_members_place_and_keeps_it() {
    let mut survey = settled_on(250, 2, 64);
    set(&mut survey, &[7, 200], Presence::Gone);
    let members = Vec::from_iter((120..250).step_by(2).filter(|&it| it != 200));
    assert_eq!(settle(&mut survey), [(0, members)]);
    set(&mut survey, &[7, 200], Presence::Present);
    (130..250).for_each(|node| survey.nodes[node].burden = 10);
    assert_eq!(settle(&mut survey), []);
    survey.nodes[249].burden = 70;
    assert_eq!(settle(&mut survey), [(1, Vec::from_iter((121..249).step_by(2)))]);
}

#[test]
fn a_bare_majority_does_without_a_few_starved_nodes() {
    let mut survey = settled(128, 2);
    (0..9).for_each(|node| survey.nodes[node].stolen = 60 - node as u32);
    set(&mut survey, &Vec::from_iter(65..128), Presence::Gone);
    assert_eq!(settle(&mut survey), [(1, vec![]), (0, Vec::from_iter(4..65))]);
    (0..9).for_each(|node| survey.nodes[node].stolen = 0);
    assert_eq!(settle(&mut survey), []);
}

#[test]
fn the_quickest_spare_replaces_a_member_but_displaces_none() {
    let mut survey = settled_on(250, 2, 36);
    (0..250).for_each(|node| survey.nodes[node].slowness = if node == 30 { 0 } else { 90 });
    assert_eq!(settle(&mut survey), []);
    set(&mut survey, &[200], Presence::Gone);
    assert_eq!(settle(&mut survey)[0].1[..2], [30, 178]);
    survey.nodes[30].burden = 75;
    assert!(
        !settle(&mut survey)[0].1.contains(&30),
        "a slow spare is better than a starved member"
    );
}

#[test]
fn a_replica_that_must_fetch_everything_takes_the_quietest_nodes_but_does_not_move_for_them() {
    for can_roll_back in [false, true] {
        let mut survey = settled_on(128, 4, 16);
        for (id, node) in (0..).zip(&mut survey.nodes) {
            (node.noise, node.can_roll_back) = (id / 8, node.can_roll_back && can_roll_back);
        }
        assert_eq!(settle(&mut survey), []);
        survey.nodes[124].burden = 50;
        let kept = (64..124).step_by(4);
        let members = match can_roll_back {
            true => Vec::from_iter([4].into_iter().chain(kept)),
            false => Vec::from_iter((0..64).step_by(4)),
        };
        assert_eq!(settle(&mut survey), [(0, members)]);
    }
}

#[test]
fn a_merged_replica_keeps_its_size_when_one_more_node_is_cut_off() {
    let mut survey = settled_on(250, 2, 36);
    set(&mut survey, &Vec::from_iter(126..250), Presence::Gone);
    settle(&mut survey);
    survey.broken_links = [(NodeId(124), NodeId(125))].into();
    assert_eq!(Vec::from_iter(settle(&mut survey).iter().map(|it| it.1.len())), [72]);
}

#[test]
fn a_bare_majority_of_a_thousand_runs_one_replica_of_twice_the_size_until_the_rest_return() {
    for stride in [1, 2, 7, 998] {
        let mut survey = settled_on(1000, 2, 125);
        let sizes = |it: &Survey| [0, 1].map(|replica| it.replicas[replica].members.len());
        let lost = Vec::from_iter((0..499).map(|it| 1 + it * stride % 999));
        set(&mut survey, &lost, Presence::Gone);
        settle(&mut survey);
        assert_eq!(sizes(&survey), [if stride == 2 { 125 } else { 250 }, 0]);
        assert!(!survey.is_broken(0));
        set(&mut survey, &lost, Presence::Present);
        settle(&mut survey);
        assert_eq!(sizes(&survey), [125; 2]);
    }
}

#[test]
fn from_any_set_of_failures_a_majority_ends_up_with_a_working_replica() {
    for replicas in 1..=3 {
        let mut survey = settled(7, replicas);
        // Each pattern follows on from the last, so this covers many starting layouts too.
        for gone in (0..1 << 14).map(|step: u32| step.wrapping_mul(step / 5 + 77) % 128) {
            for (node, health) in survey.nodes.iter_mut().enumerate() {
                let is_gone = gone >> node & 1 == 1;
                health.presence = if is_gone { Presence::Gone } else { Presence::Present };
            }
            settle(&mut survey);
            let works = |running: &Running| {
                !running.members.is_empty() && survey.fault(running, &BTreeSet::new()).is_none()
            };
            assert!(gone.count_ones() > 3 || survey.replicas.iter().any(works), "{survey:?}");
        }
    }
}

#[test]
fn members_that_reach_too_few_disks_are_lost_only_if_the_rest_are_a_majority() {
    let mut survey = settled(5, 1);
    (2..5).for_each(|node| survey.nodes[node].lacks_disks = true);
    assert_eq!(settle(&mut survey), []);
    survey.nodes[2].lacks_disks = false;
    assert_eq!(settle(&mut survey), [(0, vec![0, 1, 2])]);
}

#[test]
fn a_member_that_cannot_read_across_a_broken_link_gives_way_to_the_node_at_the_other_end() {
    let mut survey = settled(3, 1);
    survey.broken_links = [(NodeId(1), NodeId(2))].into();
    assert_eq!(settle(&mut survey), [(0, vec![0, 1])]);
    survey.nodes[1].lacks_disks = true;
    assert_eq!(settle(&mut survey), [(0, vec![0, 2])]);
}

#[test]
fn while_data_is_unreadable_only_a_generation_that_cannot_go_on_is_ended() {
    let mut survey = settled(5, 1);
    (survey.has_unreadable, survey.straggler) = (true, Some(NodeId(3)));
    assert_eq!(settle(&mut survey), []);
    set(&mut survey, &[4], Presence::Gone);
    assert_eq!(settle(&mut survey), [(0, vec![0, 1, 2, 3])]);
    set(&mut survey, &[4], Presence::Present);
    assert_eq!(settle(&mut survey), []);
}

/// A cluster that has settled without zones, and is then told these, by id.
fn told_zones(zones: &[usize], replicas: usize) -> Survey {
    let mut survey = settled(zones.len(), replicas);
    survey.nodes.iter_mut().zip(zones).for_each(|(node, &zone)| node.zone = Some(zone));
    settle(&mut survey);
    survey
}

/// The nodes of each running replica, in order.
fn members_of(survey: &Survey) -> Vec<Vec<u32>> {
    let nodes = |it: &Running| Vec::from_iter(it.members.iter().map(|member| member.node.0));
    BTreeSet::from_iter(survey.replicas.iter().map(nodes).filter(|it| !it.is_empty()))
        .into_iter()
        .collect()
}

fn want_replicas(survey: &mut Survey, replicas: usize) {
    (survey.wanted, survey.most_members) = (replicas, survey.voters().div_ceil(replicas));
    survey.replicas.resize(survey.replicas.len().max(replicas), Running::default());
}

#[test]
fn each_zone_gets_a_replica_and_its_loss_disturbs_no_other() {
    let mut survey = told_zones(&[0, 0, 0, 1, 1, 1, 2, 2, 2], 3);
    assert_eq!(members_of(&survey), [[0, 1, 2], [3, 4, 5], [6, 7, 8]]);
    set(&mut survey, &[3, 4, 5], Presence::Gone);
    assert!(matches!(&settle(&mut survey)[..], [(_, stopped)] if stopped.is_empty()));
    set(&mut survey, &[3, 4, 5], Presence::Present);
    assert!(matches!(&settle(&mut survey)[..], [(_, back)] if *back == [3, 4, 5]));
}

#[test]
fn replicas_that_are_in_their_zones_already_stay_there_whatever_those_are_called() {
    let mut survey = settled(9, 3);
    (0..9).for_each(|node| survey.nodes[node].zone = Some([2, 0, 1][node % 3]));
    assert_eq!(settle(&mut survey), []);
}

#[test]
fn a_replacement_joins_the_replica_of_its_zone_whatever_its_id() {
    let mut survey = told_zones(&[0, 1, 2, 0, 1, 2], 3);
    survey.nodes.push(survey.nodes[2].clone());
    survey.nodes[2].is_voter = false;
    assert_eq!(settle(&mut survey), [(2, vec![5, 6])]);
}

#[test]
fn no_replica_starts_on_fewer_nodes_than_hold_the_state_and_none_is_stopped_for_that() {
    let mut survey = Survey { fewest_that_hold: 3, ..told_zones(&[0, 0, 1, 1, 2, 2], 3) };
    assert_eq!(settle(&mut survey), []);
    set(&mut survey, &[5], Presence::Gone);
    (survey.nodes[5].is_voter, survey.fewest_that_hold) = (false, 2);
    settle(&mut survey);
    assert_eq!(members_of(&survey), [[0, 1], [2, 3]]);
    survey.fewest_that_hold = 1;
    assert!(matches!(&settle(&mut survey)[..], [(_, alone)] if *alone == [4]));
}

#[test]
fn replicas_that_have_merged_go_back_to_their_zones() {
    let mut survey = just_back(told_zones(&[0, 0, 0, 1, 1, 1, 2, 2, 2], 3), &[0, 3, 6]);
    assert_eq!(members_of(&survey), [[1, 2, 4, 5, 7, 8]]);
    settle(&mut survey);
    assert_eq!(members_of(&survey), [[0, 1, 2], [3, 4, 5], [6, 7, 8]]);
}

#[test]
fn a_zone_that_is_too_small_for_the_state_borrows_nodes() {
    let survey = told_zones(&[0, 0, 0, 0, 1, 1, 1, 2, 2], 3);
    assert_eq!(members_of(&survey), [[0, 1, 2], [3, 7, 8], [4, 5, 6]]);
}

#[test]
fn spares_are_taken_from_a_replicas_own_zone_though_that_is_the_largest() {
    let mut survey = told_zones(&Vec::from_iter((0..56).map(|it| (it % 7 / 2).min(2))), 3);
    survey.nodes[4].burden = 90;
    let [(_, members)] = &settle(&mut survey)[..] else { panic!("{survey:?}") };
    assert!(members.len() == 23 && members.iter().all(|it| it % 7 >= 4 && *it != 4));
}

#[test]
fn whatever_the_zones_and_however_replicas_change_any_majority_gets_a_working_one() {
    for (nodes, seed) in (3..=12).flat_map(|nodes| (0..200).map(move |seed| (nodes, seed))) {
        let mut survey = settled(nodes, 1);
        for step in 0..12_u8 {
            let random = |what: u8| xxh3_64_with_seed(&[step, what], seed) as usize;
            let zones = 1 + random(100) % 4;
            for (id, node) in (0..).zip(&mut survey.nodes) {
                node.zone = if step % 4 == 1 { Some(random(id) % zones) } else { node.zone };
                let is_gone = step % 3 > 0 && id > 0 && random(id + 20) % 3 == 0;
                node.presence = if is_gone { Presence::Gone } else { Presence::Present };
            }
            if step % 2 == 0 {
                want_replicas(&mut survey, 1 + random(101) % 3);
            }
            settle(&mut survey);
            let running = || (0..).zip(&survey.replicas).filter(|it| !it.1.members.is_empty());
            let works = running().any(|(replica, _)| !survey.is_broken(replica));
            assert!(works || survey.to_spare().is_none(), "{seed}: {survey:?}");
            if step % 3 == 0 {
                let fewest = fewest_in_home(nodes as u32, survey.wanted as u32) as usize;
                let sizes = Vec::from_iter(running().map(|it| it.1.members.len()));
                assert_eq!((sizes.len(), sizes.iter().sum()), (survey.wanted, nodes), "{survey:?}");
                assert!(sizes.iter().all(|&it| it >= fewest), "{survey:?}");
            }
        }
    }
}

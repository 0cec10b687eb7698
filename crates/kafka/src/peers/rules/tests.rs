//! The rules against a model of two connectors, each of which may pause between any two steps.

use fastrand::Rng;

use super::*;
use crate::peers::pending::{Part, Row};
use crate::repeats::tests::an_event_and_its_repeat;

const PAIRS: usize = 3;

fn pair(number: usize) -> Pair {
    Pair::of(&["a".into(), number.to_string().into()], false)
}

/// A topic of one partition, and its connector.
#[derive(Default)]
struct Side {
    /// Each one's pair and timestamp.
    records: Vec<(usize, i64)>,
    landed: usize,
    taken: usize,
    applied: usize,
    /// How many of the peer's records its last round has seen.
    seen: usize,
    /// `taken` and `seen` of a round that is not yet written.
    decided: Option<(usize, usize)>,
}

impl Side {
    fn pending(&self) -> Pending {
        let rows = self.records[..self.landed].iter().zip(0..);
        let mut part = Part::default();
        part.rows.extend(rows.map(|(it, offset)| Row {
            offset,
            time: it.1,
            about: About::Pair(pair(it.0)),
            is_event: true,
        }));
        (part.applied, part.taken) = (self.applied as i64, self.taken as i64);
        (part.next, part.end) = (self.landed as i64, self.landed as i64);
        Pending { partitions: vec![part], ..Pending::default() }
    }

    fn candidates(&self, peer: &Side) -> Vec<Candidate> {
        let mut turn = i64::MIN;
        let candidate = |offset: usize| {
            let (number, time) = self.records[offset];
            turn = turn.max(time);
            let (pair, is_seen) = (pair(number), offset < peer.seen);
            Candidate { partition: 0, offset: offset as i64, pair, time, turn, is_seen }
        };
        (self.taken..self.landed).map(candidate).collect()
    }

    /// All its `records` have landed, and it has seen all of its peer's.
    fn with(records: Vec<(usize, i64)>) -> Self {
        Self { landed: records.len(), seen: usize::MAX >> 1, records, ..Self::default() }
    }

    fn judge_unlinks(&self, links: &Side) -> Ruling {
        let (mut own, pending) = (self.pending(), links.pending());
        own.partitions[0].applied = self.taken as i64;
        let stopped_from = own.first_unapplied_time(&[links.seen as i64]);
        for_unlinks(
            &self.candidates(links),
            &pending,
            &pending.ends(),
            &pending.ends(),
            stopped_from,
        )
    }
}

/// The sums after those of the `records` that are no later than `time`.
fn sums_at(time: i64, [links, unlinks]: &[Side; 2]) -> [usize; PAIRS] {
    std::array::from_fn(|number| {
        let counts = |it: &&(usize, i64)| it.0 == number && it.1 <= time;
        let since = unlinks.records.iter().filter(counts).map(|it| it.1).max();
        links.records.iter().filter(counts).filter(|it| Some(it.1) >= since).count()
    })
}

/// Runs two connectors to their end, and says whether they got there without a refusal. Links land late, and so do
/// unlinks unless they `are_punctual`.
fn run(seed: u64, are_punctual: bool) -> bool {
    let (mut dice, mut sides) = (Rng::with_seed(seed), [Side::default(), Side::default()]);
    let (mut sums, mut cleared) = ([0; PAIRS], Vec::new());
    for time in 0..12 {
        let (side, number) = (dice.usize(..2), dice.usize(..PAIRS));
        sides[side].records.push((number, time));
    }
    for side in &mut sides[..if are_punctual { 1 } else { 2 }] {
        side.records.sort_by_cached_key(|it| it.1 + dice.i64(0..6));
    }
    for _ in 0..2000 {
        let (index, [links, unlinks]) = (dice.usize(..2), &sides);
        let (ours, theirs) = (&sides[index], &sides[1 - index]);
        if are_punctual
            && let Some(time) = links.records[..links.applied].iter().map(|it| it.1).max()
        {
            let is_true = sums.iter().zip(sums_at(time, &sides)).all(|(&it, then)| it <= then);
            assert!(is_true, "seed {seed} has a link together with one that was removed before");
        }
        if dice.usize(..3) == 0 {
            let next = |side: &Side| side.records.get(side.landed).map_or(i64::MAX, |it| it.1);
            let lands =
                next(ours) < if index == 0 && are_punctual { next(unlinks) } else { i64::MAX };
            sides[index].landed += usize::from(lands);
        } else if ours.applied < ours.taken {
            let sum = &mut sums[ours.records[ours.applied].0];
            *sum =
                if index == 0 { *sum + usize::from(!cleared.contains(&ours.applied)) } else { 0 };
            sides[index].applied += 1;
        } else if let Some(round) = ours.decided {
            ((sides[index].taken, sides[index].seen), sides[index].decided) = (round, None);
        } else if ours.taken < ours.landed {
            let rows = ours.candidates(theirs);
            let ruling = match index {
                0 => for_links(&rows, &unlinks.pending()),
                _ => unlinks.judge_unlinks(links),
            };
            let goes = |it: &&Candidate| ruling.held_from.is_none_or(|held| it.turn < held);
            let taken = ours.taken + rows.iter().filter(goes).take(dice.usize(1..12)).count();
            let overtaken =
                ruling.overtaken.iter().map(|it| it.1 as usize).filter(|&it| it < taken);
            if index == 1 && overtaken.clone().count() > 0 {
                return false;
            }
            cleared.extend(overtaken);
            sides[index].decided = Some((taken, theirs.landed));
        }
    }
    assert!(sides.iter().all(|it| it.applied == it.records.len()), "seed {seed} is stuck");
    assert_eq!(sums, sums_at(i64::MAX, &sides), "seed {seed}");
    true
}

#[test]
fn timestamps_decide_the_sums_however_late_a_link_lands_and_whenever_a_connector_pauses() {
    (0..2000).for_each(|seed| assert!(run(seed, true), "seed {seed} refuses a punctual unlink"));
}

#[test]
fn an_unlink_that_lands_late_gives_the_right_sums_or_is_refused() {
    let finished = (0..2000).filter(|&seed| run(seed, false)).count();
    assert!((1000..2000).contains(&finished), "{finished} runs had no refusal");
}

/// Whether a link is left out that lies between an unlink and its repeat, of which so many are `taken`.
fn is_cleared_by_a_repeat(taken: usize, is_event: bool) -> bool {
    let unlinks = Side { taken, applied: taken, ..Side::with(vec![(0, 0), (0, 20)]) };
    let mut pending = unlinks.pending();
    pending.partitions[0].rows[1].is_event = is_event;
    pending.discount_repeats(&an_event_and_its_repeat());
    let links = Side::with(vec![(1, 30), (0, 10)]).candidates(&unlinks);
    !for_links(&links, &pending).overtaken.is_empty()
}

#[test]
fn an_unlink_that_was_left_out_as_a_repeat_clears_no_link() {
    assert!(!is_cleared_by_a_repeat(2, true));
    assert!(is_cleared_by_a_repeat(2, false), "a plain row among repeats is applied");
}

#[test]
fn a_repeated_unlink_that_is_in_no_round_yet_clears_no_link() {
    assert!(!is_cleared_by_a_repeat(1, true));
}

#[test]
fn a_link_waits_for_an_unlink_behind_a_later_one_which_does_not_wait_for_the_link() {
    for later in [0, 1] {
        let (links, unlinks) = (Side::with(vec![(0, 10)]), Side::with(vec![(later, 15), (0, 0)]));
        assert_eq!(for_links(&links.candidates(&unlinks), &unlinks.pending()).held_from, Some(0));
        assert_eq!(unlinks.judge_unlinks(&links).held_from, None);
    }
}

#[test]
fn an_overtaken_link_holds_up_those_behind_it_until_its_unlink_is_applied() {
    let links = Side::with(vec![(0, 10), (1, 15)]);
    let unlinks = Side { taken: 1, ..Side::with(vec![(0, 20)]) };
    assert_eq!(for_links(&links.candidates(&unlinks), &unlinks.pending()).held_from, Some(10));
}

#[test]
fn an_unlink_waits_for_an_earlier_link_of_another_pair() {
    let (links, unlinks) = (Side::with(vec![(0, 10)]), Side::with(vec![(1, 20)]));
    assert_eq!(unlinks.judge_unlinks(&links).held_from, Some(20));
}

#[test]
#[should_panic = "the account has fewer links than it ever had"]
fn known_bug_unlinks_that_share_a_batch_pass_the_links_between_them() {
    let (links, unlinks) = (Side::with(vec![(0, 10)]), Side::with(vec![(1, 5), (2, 20)]));
    let held_from = unlinks.judge_unlinks(&links).held_from;
    assert_eq!(held_from, Some(20), "the account has fewer links than it ever had");
}

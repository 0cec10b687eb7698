//! Which rows wait for a peer's, and which are left out. No clock is read here.

#[cfg(test)]
mod tests;

use std::collections::HashMap;

use super::pending::{About, Pending};
use crate::pairs::Pair;

/// A row that is to go into a round.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub partition: usize,
    pub offset: i64,
    pub pair: Pair,
    pub time: i64,
    /// The latest timestamp in its partition up to it. Rows pass in the order of these.
    pub turn: i64,
    /// Whether the peer has written down that it has seen this.
    pub is_seen: bool,
}

/// What becomes of some candidates.
#[derive(Default)]
pub struct Ruling {
    /// No record may go whose timestamp is this or later.
    pub held_from: Option<i64>,
    /// Those that a later row of their pair has passed.
    pub overtaken: Vec<(usize, i64, Pair)>,
}

impl Ruling {
    pub fn hold_from(&mut self, time: Option<i64>) {
        self.held_from = earlier(self.held_from, time);
    }
}

/// The peer's rows of one pair.
#[derive(Default)]
struct Rows {
    /// The latest timestamps of those that are applied, that are in a round, and that are in none.
    last_applied: Option<i64>,
    last_taken: Option<i64>,
    last_untaken: Option<i64>,
    /// The first turn of those that are not applied. One that is in a round has had its turn.
    first_turn: Option<i64>,
}

/// The peer's rows that may concern some candidates.
struct Summary {
    by_pair: HashMap<Pair, Rows>,
    of_any_pair: Rows,
}

impl Summary {
    fn of(theirs: &Pending, ours: &[Candidate]) -> Self {
        let mut by_pair: HashMap<_, _> = ours.iter().map(|it| (it.pair, Rows::default())).collect();
        let mut of_any_pair = Rows::default();
        for part in &theirs.partitions {
            let mut turn = i64::MIN;
            for row in &part.rows {
                let (time, is_taken) = (Some(row.time), row.offset < part.taken);
                if !is_taken {
                    turn = turn.max(row.time);
                }
                let rows = match row.about {
                    About::Pair(pair) => by_pair.get_mut(&pair),
                    About::AnyPair { .. } => Some(&mut of_any_pair),
                    About::NoPair => None,
                };
                let Some(rows) = rows else { continue };
                match row.offset < part.applied {
                    true => rows.last_applied = rows.last_applied.max(time),
                    false => rows.first_turn = earlier(rows.first_turn, Some(turn)),
                }
                match is_taken {
                    true => rows.last_taken = rows.last_taken.max(time),
                    false => rows.last_untaken = rows.last_untaken.max(time),
                }
            }
        }
        Self { by_pair, of_any_pair }
    }
}

/// Links of other pairs count only before the `written` offsets, and unread ones only before the `heeded`. The links
/// are `stopped_from` the timestamp of an unlink that their connector has seen, and that is in no round yet.
pub fn for_unlinks(
    unlinks: &[Candidate],
    links: &Pending,
    written: &[i64],
    heeded: &[i64],
    stopped_from: Option<i64>,
) -> Ruling {
    let (summary, mut ruling) = (Summary::of(links, unlinks), Ruling::default());
    let unknown = earlier(links.unread_from(heeded), summary.of_any_pair.first_turn);
    let next = links.first_turn(written);
    for &Candidate { partition, offset, pair, time, turn, .. } in unlinks {
        let rows = &summary.by_pair[&pair];
        let mut turns =
            [rows.first_turn, unknown, next.filter(|&it| it < time)].into_iter().flatten();
        let waits = turns.any(|it| stopped_from.is_none_or(|stop| it < stop));
        ruling.hold_from(waits.then_some(turn));
        if rows.last_taken >= Some(time) {
            ruling.overtaken.push((partition, offset, pair));
        }
    }
    ruling
}

pub fn for_links(links: &[Candidate], unlinks: &Pending) -> Ruling {
    let (summary, mut ruling) = (Summary::of(unlinks, links), Ruling::default());
    let unread = unlinks.unread_from(&unlinks.ends());
    ruling.hold_from(earlier(unlinks.first_unapplied_time(&unlinks.ends()), unread));
    let has_unknown = unread.is_some() || summary.of_any_pair.last_untaken.is_some();
    for &Candidate { partition, offset, pair, time, turn, is_seen } in links {
        let rows = &summary.by_pair[&pair];
        let may_be_overtaken = !is_seen && (rows.last_untaken > Some(time) || has_unknown);
        if rows.last_applied > Some(time) {
            ruling.overtaken.push((partition, offset, pair));
        } else if rows.last_taken > Some(time) || may_be_overtaken {
            // It may be a removal, which the rows behind it must not pass until the unlink has done its work.
            ruling.hold_from(Some(turn));
        }
    }
    ruling
}

fn earlier(one: Option<i64>, other: Option<i64>) -> Option<i64> {
    one.into_iter().chain(other).min()
}

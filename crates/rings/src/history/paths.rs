//! A shortest path between two accounts, by a breadth-first search from both ends.
//!
//! Each turn reads the links of one side's last level, up to an allowance. A level with more is left as
//! it was, and the allowance grows only when both sides have such a level. So a hub's links are not read
//! while the other side can still come to meet it.

use std::collections::hash_map::Entry;

use tidewater::AsOf;

use super::answers::EndFilter;
use super::questions::{links_from, rings_of};

const FIRST_ALLOWANCE: usize = 1 << 10;
/// The accounts whose links are asked for together, which bounds the size of the answers.
const ACCOUNTS_AT_A_TIME: usize = 1 << 12;

/// How a search for a path ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Search {
    /// A shortest path, with both its ends.
    Path(Vec<u64>),
    /// The accounts are in different rings.
    NoPath,
    /// There is a path, but the search read as many links as it may before it found one.
    OverLimit,
}

struct Side {
    /// Each account that has been reached, with the one before it. The hash has a random seed.
    reached: foldhash::HashMap<u64, Option<u64>>,
    /// The last to be reached, in ascending order.
    level: Vec<u64>,
    /// The greatest allowance that has proved too small for those.
    too_small: usize,
}

/// Searches until it has read about `most_links`.
pub async fn shortest_path<J: AsOf>(
    job: &J,
    (from, to): (u64, u64),
    most_links: usize,
) -> Result<Search, J::Error> {
    match rings_of(job, &[from, to]).await?[..] {
        _ if from == to => return Ok(Search::Path(vec![from])),
        [one, other] if one != other => return Ok(Search::NoPath),
        _ => {}
    }
    let (mut sides, mut left) = ([from, to].map(Side::new), most_links);
    while left > 0 {
        let cost = |side: &Side| (side.too_small, side.level.len());
        let turn = usize::from(cost(&sides[1]) < cost(&sides[0]));
        let (side, other) = (&sides[turn], &sides[1 - turn]);
        let allowance = FIRST_ALLOWANCE.max(4 * side.too_small.max(side.level.len())).min(left);
        let mut links = Vec::new();
        for accounts in side.level.chunks(ACCOUNTS_AT_A_TIME) {
            let Some(room) = allowance.checked_sub(links.len()) else { break };
            let more = links_from(job, accounts, EndFilter::Live, None, room + 1).await?;
            // No shorter path exists, or the sides would have met at an earlier level.
            if let Some(&(near, far, _)) = more.iter().find(|it| other.reached.contains_key(&it.1))
            {
                let ends = if turn == 0 { [near, far] } else { [far, near] };
                let mut path: Vec<u64> = sides[0].way_back(ends[0]).collect();
                path.reverse();
                path.extend(sides[1].way_back(ends[1]));
                return Ok(Search::Path(path));
            }
            links.extend(more);
        }
        // A turn costs round trips however little it reads, so a long chain meets the limit too.
        left = left.saturating_sub(links.len().max(FIRST_ALLOWANCE / 4));
        match links.len() > allowance {
            true => sides[turn].too_small = allowance,
            false => sides[turn].advance(&links),
        }
    }
    Ok(Search::OverLimit)
}

impl Side {
    fn new(start: u64) -> Self {
        Self { reached: [(start, None)].into_iter().collect(), level: vec![start], too_small: 0 }
    }

    fn advance(&mut self, links: &[(u64, u64, i64)]) {
        (self.level, self.too_small) = (Vec::new(), 0);
        for &(near, far, _) in links {
            if let Entry::Vacant(entry) = self.reached.entry(far) {
                entry.insert(Some(near));
                self.level.push(far);
            }
        }
        self.level.sort_unstable();
    }

    fn way_back(&self, from: u64) -> impl Iterator<Item = u64> {
        std::iter::successors(Some(from), |account| self.reached[account])
    }
}

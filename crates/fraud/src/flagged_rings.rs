//! The list of the rings that have a flagged member.

use std::ops::RangeInclusive;

use tidewater::{AsOf, Scope};
use tidewater_rings::{Ring, keep_smallest, smallest};

use crate::dated::Dated;

const LARGEST: &str = "largest flagged rings";

/// The complement of a size, and an id. So ascending order has the largest first.
type Rank = (u64, u64);
/// The least and the greatest size, and so many rings that come after a rank.
type Wanted = ((u64, u64), u32, Option<Rank>);

pub fn register(scope: &Scope, table: Dated<u64, (u64, u64)>) {
    scope.answer(LARGEST, move |epoch, ((least, most), count, after): Wanted| {
        let (mut found, mut next) = (Vec::<Rank>::new(), Some(0));
        while let Some(first) = next {
            let rows;
            (rows, next) = table.rows_from(epoch, first)?;
            let ranks = rows.into_iter().map(|(id, (size, _))| (!size, id));
            found.extend(ranks.filter(|&it| (least..=most).contains(&!it.0) && Some(it) > after));
            if found.len() > 2 * count as usize {
                keep_smallest(&mut found, count as usize);
            }
        }
        keep_smallest(&mut found, count as usize);
        Some((found, ()))
    });
}

/// The first `limit` flagged rings of those `sizes` that come `after` one, largest first.
pub async fn flagged_rings<J: AsOf>(
    job: &J,
    sizes: RangeInclusive<u64>,
    after: Option<Ring>,
    limit: usize,
) -> Result<Vec<Ring>, J::Error> {
    let (sizes, after) = (sizes.into_inner(), after.map(|ring| (!ring.size, ring.id)));
    let ranks =
        smallest::<_, Wanted, Rank, ()>(job, LARGEST, limit, |it| (sizes, it, after)).await?;
    Ok(ranks.into_iter().map(|(size, id)| Ring { id, size: !size }).collect())
}

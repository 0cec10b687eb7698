//! Tells a link that loses more than others from one that has only been unlucky.
//!
//! Each link is judged on a few hundred packets at most, and among many links some stand out by chance.
//! So a difference is believed only if it passes a likelihood-ratio test: it must explain the counts
//! better than one shared loss does, by a factor that grows with the ways in which it could have arisen.

use crate::protocol::Loss;

/// The logarithm of the odds, beyond that number of ways, at which chance is ruled out. Half of it allows
/// for a link being judged anew in every round, and so having hundreds of chances to be unlucky.
const MARGIN: f64 = 10.0;

/// Packets that were sent, and how many of them were lost.
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    pub sent: f64,
    pub lost: f64,
}

impl Sample {
    pub fn of(packets: u16, loss: Loss) -> Sample {
        Sample { sent: packets.into(), lost: f64::from(packets) * loss.as_share() }
    }

    pub fn loss(self) -> Loss {
        Loss::share(self.share() + 1e-9)
    }

    /// Whether it lost far more than the `usual`, and more than any of so many `links` would by chance.
    pub fn stands_out(self, usual: Loss, links: usize) -> bool {
        self.loss().dwarfs(usual) && self.evidence_against(usual) > (links as f64).ln() + MARGIN
    }

    /// The logarithm of how much better a loss of its own explains it than the `usual` does.
    fn evidence_against(self, usual: Loss) -> f64 {
        self.fit() - self.fit_to(usual.max(Loss::NOTABLE).as_share())
    }

    fn share(self) -> f64 {
        (self.lost / self.sent.max(1.0)).min(1.0)
    }

    fn plus(self, other: Sample) -> Sample {
        Sample { sent: self.sent + other.sent, lost: self.lost + other.lost }
    }

    /// The log-likelihood of these counts, if each packet has that `chance` of being lost.
    fn fit_to(self, chance: f64) -> f64 {
        let term =
            |count: f64, chance: f64| if count > 0.0 { count * chance.max(1e-9).ln() } else { 0.0 };
        term(self.lost, chance) + term(self.sent - self.lost, 1.0 - chance)
    }

    fn fit(self) -> f64 {
        self.fit_to(self.share())
    }
}

/// Whether some of one node's `lossy` links lose more between them than chance explains. The worst could
/// have been any of so many `links`, and each of the rest any that is left of the links `of_a_node`.
pub(super) fn stand_out_together(
    lossy: impl Iterator<Item = Sample>,
    usual: Loss,
    links: usize,
    of_a_node: usize,
) -> bool {
    let mut evidence = Vec::from_iter(lossy.map(|it| it.evidence_against(usual)));
    evidence.sort_by(|one, other| other.total_cmp(one));
    let mut sum = 0.0;
    evidence.iter().take(of_a_node).enumerate().any(|(before, evidence)| {
        let ways =
            if before == 0 { links as f64 } else { (of_a_node - before) as f64 / before as f64 };
        sum += evidence - ways.ln();
        sum > MARGIN
    })
}

/// The loss of the worst among the `best` so many of `links`, unless there are too few. It is pooled with
/// all that chance cannot tell from it, so a link that has had few packets to lose sets no standard.
pub(super) fn loss_of_best(best: usize, mut links: Vec<Sample>) -> Option<Loss> {
    links.sort_by(|one, other| one.share().total_cmp(&other.share()));
    let (mut alike, mut place) = (&links[..], best.checked_sub(1).filter(|&it| it < links.len())?);
    while let Some(better) = count_of_better(alike) {
        (alike, place) = if place < better {
            (&alike[..better], place)
        } else {
            (&alike[better..], place - better)
        };
    }
    Some(pooled(alike).loss())
}

fn pooled(links: &[Sample]) -> Sample {
    links.iter().fold(Sample::default(), |sum, &link| sum.plus(link))
}

/// How many of the `sorted` links are better than the rest beyond chance, if any are.
fn count_of_better(sorted: &[Sample]) -> Option<usize> {
    let (all, mut better, mut log_ways) = (pooled(sorted), Sample::default(), 0.0);
    let splits = (1..sorted.len()).map(|count| {
        better = better.plus(sorted[count - 1]);
        log_ways += ((sorted.len() + 1 - count) as f64 / count as f64).ln();
        let worse = Sample { sent: all.sent - better.sent, lost: all.lost - better.lost };
        (count, better.fit() + worse.fit() - all.fit() - log_ways)
    });
    let (count, evidence) = splits.max_by(|one, other| one.1.total_cmp(&other.1))?;
    (evidence > MARGIN).then_some(count)
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64_with_seed;

    use super::*;

    /// Links that have each carried between 8 and 512 packets, and lose so many in a hundred.
    fn draw(percents: &[u64], seed: u64) -> Vec<Sample> {
        let link = |(link, &percent): (u64, &u64)| {
            let random =
                |packet: u64| xxh3_64_with_seed(&(link << 16 | packet).to_le_bytes(), seed);
            let sent = 8 << (random(0) % 7);
            let lost = (1..=sent).filter(|&packet| random(packet) % 100 < percent).count();
            Sample { sent: sent as f64, lost: lost as f64 }
        };
        (0..).zip(percents).map(link).collect()
    }

    fn standing_out(links: &[Sample]) -> Vec<usize> {
        let usual = loss_of_best(links.len() / 2, links.to_vec()).unwrap();
        (0..links.len()).filter(|&it| links[it].stands_out(usual, links.len())).collect()
    }

    #[test]
    fn among_links_that_lose_alike_chance_accuses_hardly_any_however_many_there_are() {
        for (count, percent) in
            [2, 4, 8, 62].into_iter().flat_map(|it| [(it, 1), (it, 4), (it, 10)])
        {
            let accuses =
                |&seed: &u64| !standing_out(&draw(&vec![percent; count], seed)).is_empty();
            let times = (0..1000).filter(accuses).count();
            assert!(times <= 2, "{times} times in 1,000, with {count} links that lose {percent}%");
        }
    }

    #[test]
    fn a_lossy_link_stands_out_once_it_has_carried_enough_though_half_are_like_it() {
        for seed in 0..200 {
            let links = draw(&[[0; 31], [25; 31]].concat(), seed);
            let found = standing_out(&links);
            assert!((31..62).all(|it| links[it].sent < 128.0 || found.contains(&it)), "{seed}");
            assert!(found.iter().all(|&it| it >= 31), "{seed}");
        }
    }
}

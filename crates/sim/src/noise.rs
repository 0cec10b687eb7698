//! The processor time that other tenants take from virtual machines, as it was seen on 128 of them.
//!
//! The median machine lost 0.3 of its 4 cores, one in ten lost a core, and the worst lost two. Which machines
//! those were changed within minutes. So the loss is log-normal, and drifts. A machine loses time only while
//! it wants some, and the median one used 1.0 core. So to lose a core is to run at half speed.

use std::time::Duration;

use clap::Parser;

const MEDIAN_CORES: f64 = 0.3;
const WORST_CORES: f64 = 2.1;
/// The deviation of the logarithm, with which one machine in ten loses a core.
const SPREAD: f64 = 0.94;
/// After so long, a machine's past says about a third as much of its present.
const DRIFT: Duration = Duration::from_secs(120);
const CORES_USED: f64 = 1.0;

/// How much each machine is losing now.
pub struct Noise {
    /// Standard normal, by machine.
    levels: Vec<f64>,
    random: fastrand::Rng,
}

impl Noise {
    /// The same seed gives the same machines the same future.
    pub fn new(machines: u32, seed: u64) -> Noise {
        let mut random = fastrand::Rng::with_seed(seed);
        Noise { levels: (0..machines).map(|_| normal(&mut random)).collect(), random }
    }

    /// Lets `time` pass.
    pub fn advance(&mut self, time: Duration) {
        let kept = (-time.div_duration_f64(DRIFT)).exp();
        for level in &mut self.levels {
            *level = kept * *level + (1.0 - kept * kept).sqrt() * normal(&mut self.random);
        }
    }

    fn stolen_cores(&self) -> impl Iterator<Item = f64> {
        self.levels.iter().map(|level| (MEDIAN_CORES * (SPREAD * level).exp()).min(WORST_CORES))
    }

    /// The share of the time that each machine wants and does not get, in percent.
    pub fn stolen_percents(&self) -> Vec<u8> {
        self.stolen_cores()
            .map(|cores| (100.0 * cores / (cores + CORES_USED)).round() as u8)
            .collect()
    }
}

fn normal(random: &mut fastrand::Rng) -> f64 {
    (-2.0 * (1.0 - random.f64()).ln()).sqrt() * (std::f64::consts::TAU * random.f64()).cos()
}

/// The settings of a printed schedule.
#[derive(Clone, Debug, Parser)]
pub struct Schedule {
    /// How many machines
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=1024))]
    machines: u32,
    /// For how many seconds
    #[arg(long, default_value_t = 600)]
    seconds: u32,
    /// Decides which machines are hit, and when
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

impl Schedule {
    /// For each second, the percent that each machine loses.
    pub fn lines(&self) -> impl Iterator<Item = Vec<u8>> {
        let mut noise = Noise::new(self.machines, self.seed);
        (0..self.seconds).map(move |_| {
            noise.advance(Duration::from_secs(1));
            noise.stolen_percents()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machines_lose_what_real_ones_did_and_the_worst_change_over_minutes() {
        let mut noise = Noise::new(4000, 1);
        let worst = |noise: &Noise| Vec::from_iter(noise.stolen_cores().map(|it| it >= 1.0));
        let first = worst(&noise);
        let mut still_worst_after = |seconds| {
            (0..seconds).for_each(|_| noise.advance(Duration::from_secs(1)));
            first.iter().zip(worst(&noise)).filter(|it| *it.0 && it.1).count()
        };
        assert!(still_worst_after(5) > 300 && still_worst_after(300) < 100);
        let mut cores = Vec::from_iter(noise.stolen_cores());
        cores.sort_by(f64::total_cmp);
        assert!((0.27..0.33).contains(&cores[2000]) && (0.9..1.1).contains(&cores[3600]));
        assert_eq!(cores[3999], WORST_CORES);
    }
}

//! How much of its processor time a virtual machine is losing to other tenants of its host.

use super::counters::Counters;

static STAT: Counters = Counters::at("/proc/stat");

/// How much of the past each sample keeps. At two a second, about ten seconds are remembered.
const KEPT: f64 = 0.95;
/// Added to each sample's busy ticks, so that an idle machine's few ticks say little.
const IDLE_TICKS: f64 = 5.0;

/// A running average, from the kernel's counters. It stays at zero where there are none.
#[derive(Default)]
pub(crate) struct Steal {
    last: Option<Ticks>,
    busy: f64,
    stolen: f64,
}

/// What all of the machine's cores have done since it started.
#[derive(Clone, Copy)]
pub(crate) struct Ticks {
    pub(crate) busy: u64,
    pub(crate) stolen: u64,
}

impl Steal {
    /// The share of the time that this machine lately wanted and did not get, in percent.
    pub(crate) fn measure(&mut self) -> u8 {
        self.take_in(&STAT.read().unwrap_or_default())
    }

    fn take_in(&mut self, stat: &str) -> u8 {
        let Some(now) = Ticks::parse(stat) else { return 0 };
        let before = self.last.replace(now).unwrap_or(now);
        self.busy = KEPT * self.busy + now.busy.saturating_sub(before.busy) as f64 + IDLE_TICKS;
        self.stolen = KEPT * self.stolen + now.stolen.saturating_sub(before.stolen) as f64;
        (100.0 * self.stolen / (self.stolen + self.busy)) as u8
    }
}

impl Ticks {
    /// The length of a tick, which Linux fixes for all programs.
    pub(crate) const MICROS: u64 = 10_000;

    pub(crate) fn read() -> Option<Ticks> {
        Ticks::parse(&STAT.read()?)
    }

    fn parse(stat: &str) -> Option<Ticks> {
        let fields = stat.lines().next()?.split_whitespace().skip(1);
        let fields: Vec<u64> = fields.map(|field| field.parse().ok()).collect::<Option<_>>()?;
        let &[user, nice, system, _idle, _waiting, irq, soft_irq, stolen] = fields.first_chunk()?;
        Some(Ticks { busy: user + nice + system + irq + soft_irq, stolen })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_a_minute(busy: u64, stolen: u64) -> Option<u8> {
        let mut steal = Steal::default();
        let stat = |n| format!("cpu  {} 0 0 {} 0 0 0 {} 0 0\ncpu0 1", n * busy, n * 50, n * stolen);
        (0..120).map(|sample| steal.take_in(&stat(sample))).last()
    }

    #[test]
    fn a_busy_machine_shows_its_loss_and_an_idle_one_shows_little() {
        assert_eq!(after_a_minute(70, 70), Some(48));
        assert_eq!(after_a_minute(1, 1), Some(14));
        assert_eq!(Steal::default().take_in(""), 0);
    }
}

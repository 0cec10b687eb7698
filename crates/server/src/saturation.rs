//! Which of this node's resources are *saturated*: busy for nearly all of the last few seconds.
//!
//! Each is judged by how long work has been waiting for it, so no capacity has to be known.

use std::time::Duration;

use tidewater_cluster::Resource;

use crate::timings::SATURATION_MEMORY;

/// The share of the time for which a resource must be busy. Connections take turns on a link, so on a
/// full one each is held back for only 20 to 70% of the time, against 1% on a healthy one.
fn threshold(resource: Resource) -> f64 {
    if resource == Resource::Network { 0.2 } else { 0.7 }
}

/// A running average for each of [`Resource::ALL`].
#[derive(Default)]
pub(crate) struct Saturation {
    sampled_at: Duration,
    busy_times: [Duration; 3],
    shares: [f64; 3],
}

impl Saturation {
    /// Takes the time for which each resource has been busy in all.
    pub(crate) fn sample(&mut self, now: Duration, busy_time: impl Fn(Resource) -> Duration) {
        let elapsed = now - std::mem::replace(&mut self.sampled_at, now);
        let kept = (-elapsed.div_duration_f64(SATURATION_MEMORY)).exp();
        for (index, resource) in Resource::ALL.into_iter().enumerate() {
            let (counted, total) = (&mut self.busy_times[index], busy_time(resource));
            // A long sync is reported only as it ends, so one sample may hold several samples' time.
            let busy = total.saturating_sub(*counted).min(elapsed);
            *counted = (*counted + busy).clamp(total.saturating_sub(SATURATION_MEMORY), total);
            let share = if elapsed.is_zero() { 0.0 } else { busy.div_duration_f64(elapsed) };
            self.shares[index] = kept * self.shares[index] + (1.0 - kept) * share;
        }
    }

    pub(crate) fn saturated(&self) -> Vec<Resource> {
        let shares = Resource::ALL.into_iter().zip(self.shares);
        shares.filter(|&(it, share)| share >= threshold(it)).map(|(resource, _)| resource).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resource_is_saturated_only_while_it_is_nearly_always_busy() {
        let mut saturation = Saturation::default();
        let mut run = |seconds: std::ops::Range<u64>| {
            for second in seconds {
                saturation.sample(Duration::from_secs(second), |resource| match resource {
                    Resource::Network => Duration::from_secs(second) / 10,
                    // Syncs of 3 s, back to back, for the first 30.
                    Resource::Disk => Duration::from_secs(second.min(30) / 3 * 3),
                    Resource::Cpu => Duration::from_secs(second) / 2,
                });
            }
            saturation.saturated()
        };
        assert_eq!(run(0..30), [Resource::Disk]);
        assert_eq!(run(30..40), []);
    }
}

//! What it takes this rank to send a small packet, as its driver measures it.
//!
//! That differs tenfold between loopback and a small virtual machine. It is only a part of what the packet
//! costs, since the kernel and the receiver do the rest, but the parts rise and fall together.

use std::time::Duration;

/// A flush with fewer packets measures mostly itself, and one with larger packets measures their bytes.
const FEWEST_PACKETS: usize = 4;
const MOST_BYTES_A_PACKET: usize = 16 << 10;

/// A rank rests so many times as long as it took to send. See `journal/pacing-by-cost.md`.
const REST_FOR_EACH: u32 = 10;
const LONGEST_REST: Duration = Duration::from_micros(600);

/// Virtual machines of four cores measured 15 to 64 µs, and those of one core 125 to 190.
const HIGH_COST: Duration = Duration::from_micros(80);

/// Each measurement moves the estimate by one part in so many, so it follows the median and no hiccup.
const STEP_ONE_IN: u32 = 16;

#[derive(Default)]
pub(super) struct PacketCost(Duration);

impl PacketCost {
    pub fn note(&mut self, packets: usize, bytes: usize, took: Duration) {
        if packets >= FEWEST_PACKETS && bytes <= packets * MOST_BYTES_A_PACKET {
            let step = self.0 / STEP_ONE_IN + Duration::from_micros(1);
            self.0 = (took / packets as u32).clamp(self.0.saturating_sub(step), self.0 + step);
        }
    }

    /// Whether packets are as costly as on a small machine whose only core must also carry them.
    pub fn is_high(&self) -> bool {
        self.0 >= HIGH_COST
    }

    /// How long to rest for each packet.
    pub fn rest(&self) -> Duration {
        (self.0 * REST_FOR_EACH).min(LONGEST_REST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rests_follow_the_usual_cost_of_small_packets() {
        let (mut cost, micros) = (PacketCost::default(), Duration::from_micros);
        for usual in [25, 55, 10] {
            (0..50).for_each(|_| cost.note(10, 10_000, micros(10 * usual)));
            assert_eq!(cost.rest(), micros(10 * usual));
        }
        cost.note(10, 10_000, Duration::from_secs(1));
        (0..50).for_each(|_| cost.note(10, 10 << 20, micros(5000)));
        assert!(cost.rest() < micros(120));
    }
}

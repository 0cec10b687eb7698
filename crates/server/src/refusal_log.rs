//! Logs each time that input is refused or held, with its cause and its length.
//!
//! While the job is merely behind, a refusal can come and go several times a second. So refusals for one
//! cause that follow each other closely are one *spell*, which gets one line as it begins and one after it.

use std::mem::discriminant;
use std::time::Duration;

use tidewater_cluster::Backpressure;
use tracing::info;

use crate::timings::REFUSALS_APART;

#[derive(Default)]
pub(crate) struct RefusalLog {
    spell: Option<Spell>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Spell {
    why: Backpressure,
    /// For how long input has been refused, up to the time `at`, and whether it was then.
    refused_for: Duration,
    at: Duration,
    is_refused: bool,
}

impl RefusalLog {
    /// Takes why input is refused at `now`, if it is.
    pub(crate) fn follow(&mut self, refusal: Option<Backpressure>, now: Duration) {
        if let Some(Spell { why, refused_for, .. }) = self.take_ended(refusal, now) {
            info!(%why, millis = refused_for.as_millis() as u64, "input was refused");
        }
        if let Some(why) = refusal.filter(|_| self.spell.is_none()) {
            info!(%why, "refusing input");
            self.spell =
                Some(Spell { why, refused_for: Duration::ZERO, at: now, is_refused: true });
        }
    }

    /// Brings the spell up to date, and returns it if it is over.
    fn take_ended(&mut self, refusal: Option<Backpressure>, now: Duration) -> Option<Spell> {
        let spell = self.spell.as_mut()?;
        if spell.is_refused {
            (spell.refused_for, spell.at) = (spell.refused_for + (now - spell.at), now);
        }
        spell.is_refused = refusal.is_some();
        let is_over = match refusal {
            Some(why) => {
                spell.at = now;
                discriminant(&why) != discriminant(&spell.why)
            }
            None => now >= spell.at + REFUSALS_APART,
        };
        self.spell.take_if(|_| is_over)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusals_for_one_cause_add_up_until_a_gap_or_another_cause_ends_them() {
        use Backpressure::{Unannounced, Unsaved};
        let steps = [
            (0, Some(Unannounced(21))),
            (300, None),
            (500, Some(Unannounced(22))),
            (600, Some(Unsaved)),
            (8600, None),
            (9000, None),
            (9700, None),
        ];
        let (mut log, mut ended) = (RefusalLog::default(), Vec::new());
        for (millis, refusal) in steps {
            let now = Duration::from_millis(millis);
            let spell = log.take_ended(refusal, now);
            ended.extend(spell.map(|it| (millis, it.why, it.refused_for.as_millis())));
            log.follow(refusal, now);
        }
        assert_eq!(ended, [(600, Unannounced(21), 400), (9700, Unsaved, 8000)]);
    }
}

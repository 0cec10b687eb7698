//! The settings that a cluster takes from the one that it is made from, unless it is told otherwise.
//!
//! Their defaults would do harm there: a timer would announce an epoch that producers are still filling, and
//! a shorter `keep` would delete alerts. So each data folder and each store has a copy of them.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidewater_ledger::State;
use utoipa::ToSchema;

use super::epoch_every::EpochEvery;
use super::keep::Keep;

/// Settings of `cluster.toml`. One that was not set, or is not known, is null.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Inherited {
    /// When epochs close.
    #[schema(value_type = Option<String>)]
    pub epoch_every: Option<EpochEvery>,
    /// For how long past epochs can be read.
    #[schema(value_type = Option<String>)]
    pub keep: Option<Keep>,
    /// The most memory that one replica spends on that.
    pub keep_bytes: Option<u64>,
}

impl Inherited {
    /// From the copy that was `recorded` at some `place`, if there is one. The log knows only `keep`.
    pub(crate) fn of_old_cluster(
        recorded: Option<&str>,
        place: impl std::fmt::Display,
        state: &State,
    ) -> Result<Inherited> {
        let recorded = recorded.map_or(Some(Inherited::default()), Inherited::from_text);
        let recorded = recorded.with_context(|| {
            format!(
                "{place} is damaged; delete it, and make the new cluster again in a new folder, with the \
                 old `--epoch-every` and any `--keep` and `--keep-bytes`"
            )
        })?;
        let logged = state.keep().map(Keep).filter(|&it| it != Keep::default());
        Ok(Inherited { keep: recorded.keep.or(logged), ..recorded })
    }

    /// What is recorded. The checksum comes first, so that a copy which is cut short still has it.
    pub(crate) fn to_text(self) -> String {
        let text = toml::to_string(&self).unwrap_or_default();
        format!("# {:08x}\n{text}", crc32fast::hash(text.as_bytes()))
    }

    fn from_text(text: &str) -> Option<Inherited> {
        let (sum, text) = text.strip_prefix("# ")?.split_once('\n')?;
        toml::from_str(text)
            .ok()
            .filter(|_| sum == format!("{:08x}", crc32fast::hash(text.as_bytes())))
    }

    /// The options of `init` that give these settings.
    pub fn flags(self) -> String {
        let Inherited { epoch_every, keep, keep_bytes } = self;
        let one_word = |time: String| time.replace(' ', "");
        let flags = [
            epoch_every.map(|it| format!("--epoch-every {}", one_word(it.to_string()))),
            keep.map(|it| format!("--keep {}", one_word(it.to_string()))),
            keep_bytes.map(|it| format!("--keep-bytes {it}")),
        ];
        Vec::from_iter(flags.into_iter().flatten()).join(" ")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_that_is_cut_short_or_has_a_flipped_bit_gives_no_settings() {
        let settings = Inherited {
            epoch_every: Some(EpochEvery::SECOND),
            keep: Some(Keep::default()),
            keep_bytes: Some(50_000_000),
        };
        let text = settings.to_text();
        assert_eq!(Inherited::from_text(&text), Some(settings));
        for at in 0..text.len() {
            assert_eq!(Inherited::from_text(&text[..at]), None);
            for bit in 0..7 {
                let mut bytes = text.clone().into_bytes();
                bytes[at] ^= 1 << bit;
                assert_eq!(Inherited::from_text(str::from_utf8(&bytes).unwrap()), None);
            }
        }
    }
}

//! The announcements whose entries have committed and are not final yet. Each leaves as the state gains it.

use crate::raft::Entry;
use crate::state::early::{announced_by, recorder};
use crate::{Announcement, State};

#[derive(Default)]
pub(crate) struct EarlyAnnouncements {
    /// Oldest first, from the first epoch that the state has not announced.
    list: Vec<Announcement>,
    /// The last entry that had been applied, and the last that had committed, when that was worked out.
    as_of: (u64, u64),
    /// The last held entry with the digest of an epoch that the state has not announced, or else 0.
    last_digest: u64,
}

impl EarlyAnnouncements {
    pub fn list(&self) -> &[Announcement] {
        &self.list
    }

    /// A leader's reads must wait for this entry, since a client may have heard of its digest.
    pub fn awaited_by_reads(&self) -> u64 {
        self.last_digest
    }

    /// Takes the state and the committed entries that are `held` after it. Returns whether there is news.
    pub fn follow<'a>(
        &mut self,
        state: &State,
        held: impl Iterator<Item = &'a Entry> + Clone,
    ) -> bool {
        let as_of = (state.applied(), held.clone().last().map_or(0, |it| it.at.index));
        if std::mem::replace(&mut self.as_of, as_of) == as_of {
            return false;
        }
        let has_digest =
            |it: &&Entry| it.commands.iter().any(|it| recorder(it, state.unannounced()).is_some());
        self.last_digest = held.clone().filter(has_digest).last().map_or(0, |it| it.at.index);
        let earlier = std::mem::take(&mut self.list);
        if self.last_digest > 0 {
            self.list = announced_by(state, held.flat_map(|it| &it.commands));
        }
        for told in &earlier {
            let is_kept = match told.epoch < state.unannounced() {
                true => {
                    state.announcements().get(told.epoch).is_none_or(|it| it.chain == told.chain)
                }
                false => self.list.iter().any(|it| it.chain == told.chain),
            };
            assert!(
                is_kept,
                "epoch {} was announced early, and its entry says otherwise",
                told.epoch
            );
        }
        self.list.last().map(|it| it.epoch) > earlier.last().map(|it| it.epoch)
    }
}

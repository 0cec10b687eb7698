//! Works out which epochs some committed entries will announce, before those entries are final.
//!
//! An entry's [second round](crate::raft::finality) guards it against two machines that go back in time
//! together. A digest can do without that. Its epoch's close is final, so if the entry were lost, the same
//! build would compute the same digest and chain again. `journal/announcing-at-the-commit.md` has the argument.
//!
//! The invariant is that applying the entries announces all that is found here. So this follows only the
//! usual course, and leaves an announcement that any other command comes before to be applied first.

use tidewater_progress::Epoch;

use super::State;
use super::announcements::Announcement;
use super::command::{Action, Command};
use crate::marks::unmarked;
use crate::{Chain, Member};

/// The leaders of earlier formats answer a read without waiting for such announcements.
const EARLY_SINCE_FORMAT: u32 = 19;

/// The next announcements, if these `commands` are the next to be applied.
pub(crate) fn announced_by<'a>(
    state: &State,
    commands: impl Iterator<Item = &'a Command> + Clone,
) -> Vec<Announcement> {
    let recorders = commands.clone().filter_map(|it| recorder(it, state.unannounced()));
    let mut runs = state.runs.only(recorders.map(|it| it.node));
    let end = state.unsaved_bulk_load().unwrap_or(state.open_epoch());
    let mut found = Vec::<Announcement>::new();
    for command in commands.take_while(|it| is_settled(state) && changes_no_build_or_run(it)) {
        if let Command::Request { origin, serial, floor, action } = command
            && runs.admit(*origin, unmarked(*serial), *floor)
            && let Action::Record(generation, list) = action
            && state.generations.is_running(*generation)
        {
            for computed in list.iter().filter(|it| it.epoch < end) {
                let last = found.last().copied().or(state.announcements.latest());
                let next =
                    last.map_or((Epoch(0), Chain::default()), |it| (it.epoch.next(), it.chain));
                if let Some(contents) = state.epoch(computed.epoch)
                    && (computed.epoch, computed.follows) == next
                {
                    found.push(Announcement::of(*computed, contents, state.open_epoch()));
                }
            }
        }
    }
    found
}

/// The run that sent `command`, if that has the digest of `epoch` or of a later one.
pub(crate) fn recorder(command: &Command, epoch: Epoch) -> Option<Member> {
    match command {
        Command::Request { origin, action: Action::Record(_, list), .. } => {
            list.iter().any(|it| it.epoch >= epoch).then_some(*origin)
        }
        _ => None,
    }
}

/// Whether every closed epoch is left to one build.
fn is_settled(state: &State) -> bool {
    state.format >= EARLY_SINCE_FORMAT
        && state.builds.fence.is_none()
        && state.builds.rollout.is_none()
}

fn changes_no_build_or_run(command: &Command) -> bool {
    match command {
        Command::Tick
        | Command::Synced { .. }
        | Command::CloseOpenEpoch
        | Command::Clock { .. }
        | Command::UnsharedClock { .. }
        | Command::DoubtedClock { .. }
        | Command::OwnClock { .. } => true,
        Command::Request { action, .. } => {
            action.is_close()
                || matches!(
                    action,
                    Action::Nothing
                        | Action::Batches { .. }
                        | Action::Record(..)
                        | Action::PlanCheckpoint(_)
                        | Action::PlanIncrement { .. }
                        | Action::Chunks { .. }
                        | Action::Conclude { .. }
                        | Action::Trim(_)
                        | Action::Hold(_)
                        | Action::SetBookmarkSince { .. }
                )
        }
        _ => false,
    }
}

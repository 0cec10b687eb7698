//! Keeps commands of a later format out of the log until the cluster has taken that format up.

use super::State;
use super::command::{Action, Command};
use crate::BuildStep;
use crate::config::{Config, planted};

/// What a leader that has this `config` may log in place of these `commands`.
///
/// It raises the format as soon as the cluster is that build's for good. Until then, it leaves out what
/// the earlier build could not read, and the senders repeat that.
pub(crate) fn fit_for_log(
    state: &State,
    mut commands: Vec<Command>,
    config: &Config,
) -> Vec<Command> {
    let is_alone = state.builds.rollout.is_none() || planted!(config, EarlyFormat);
    let is_ours = state.builds.current == config.build && !state.builds.is_on_trial() && is_alone;
    if state.format < config.format && is_ours {
        commands.insert(0, Command::UseFormat(config.format));
    } else {
        commands.retain(|command| command.format() <= state.format || ends_trial(state, command));
    }
    commands
}

/// Whether it says that the build on trial has passed, after which there is no going back.
fn ends_trial(state: &State, command: &Command) -> bool {
    matches!(command, Command::Request { action: Action::Build(BuildStep::TookOver(by)), .. }
        if state.builds.is_on_trial() && state.generations.is_running(*by))
}

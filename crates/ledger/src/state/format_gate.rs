//! Keeps commands of a later format out of the log until the cluster has taken that format up.

use super::State;
use super::command::{Action, Command};
use crate::BuildStep;
use crate::config::{Config, planted};

/// What a leader that has this `config` may log in place of these `commands`.
///
/// It raises the format as soon as the cluster is that build's for good. Until then, it leaves out what
/// the earlier build could not read, and the senders repeat that. So they do with a close, which would get
/// no time in format 15.
pub(crate) fn fit_for_log(
    state: &State,
    mut commands: Vec<Command>,
    config: &Config,
) -> Vec<Command> {
    let is_alone = state.builds.rollout.is_none() || planted!(config, EarlyFormat);
    let is_ours = state.builds.current == config.build && !state.builds.is_on_trial() && is_alone;
    if state.format < 16 && state.format < config.format {
        commands.retain(|command| !is_close(command));
    }
    if state.format < config.format && is_ours && !may_yet_go_back(state, &commands) {
        commands.insert(0, Command::UseFormat(config.format));
    } else {
        commands.retain(|command| command.format() <= state.format || ends_trial(state, command));
    }
    commands
}

fn is_close(command: &Command) -> bool {
    match command {
        Command::Request { action, .. } => action.is_close(),
        other => *other == Command::CloseOpenEpoch,
    }
}

/// Whether a build of format 15 has handed over a checkpoint that no generation is known to have loaded.
fn may_yet_go_back(state: &State, commands: &[Command]) -> bool {
    let has_loaded = |command: &Command| {
        use BuildStep::{Contradicted, NewHistory, TookOver};
        matches!(command, Command::Request {
            action: Action::Build(TookOver(by) | NewHistory(by, _) | Contradicted(by, _)), ..
        } if state.generations.is_running(*by))
    };
    state.format < 16 && state.checkpoint().is_some() && !commands.iter().any(has_loaded)
}

/// Whether it says that the build on trial has passed, after which there is no going back.
fn ends_trial(state: &State, command: &Command) -> bool {
    matches!(command, Command::Request { action: Action::Build(BuildStep::TookOver(by)), .. }
        if state.builds.is_on_trial() && state.generations.is_running(*by))
}

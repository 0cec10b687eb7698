//! Keeps commands of a later format out of the log until the cluster has taken that format up.

use super::State;
use super::command::{Action, ClusterSettings, Command};
use crate::config::{Config, planted};
use crate::{Build, BuildStep};

/// What a leader that has this `config` may log in place of these `commands`.
///
/// It raises the format as soon as the cluster is that build's for good. Until then, it leaves out what
/// the earlier build could not read, and the senders repeat that. So they do with a close, which would get
/// no time in format 15.
///
/// A new cluster takes its leader's build and format with the first start, so no node ever serves in an earlier one.
pub(crate) fn fit_for_log(
    state: &State,
    mut commands: Vec<Command>,
    config: &Config,
) -> Vec<Command> {
    let is_alone = state.builds.rollout.is_none() || planted!(config, EarlyFormat);
    let mut current = state.builds.current;
    if !has_first_build(state) {
        commands.retain(|command| build_started_by(command).is_none_or(|it| it == config.build));
        current = commands.iter().find_map(build_started_by).unwrap_or(current);
    }
    let is_ours = current == config.build && !state.builds.is_on_trial() && is_alone;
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

/// Whether any node has started, and so has given the cluster its settings and its build.
pub(super) fn has_first_build(state: &State) -> bool {
    state.settings != ClusterSettings { secret: state.settings.secret, ..Default::default() }
}

fn build_started_by(command: &Command) -> Option<Build> {
    if let Command::Start { settings, .. } = command { Some(settings.first_build) } else { None }
}

fn is_close(command: &Command) -> bool {
    match command {
        Command::Request { action, .. } => action.is_close(),
        other => *other == Command::CloseOpenEpoch,
    }
}

/// Whether the earlier build has handed over a checkpoint that this one may be unable to use. With no trial, only an
/// epoch can show that. Format 15 closes none, so there a generation must have loaded it.
fn may_yet_go_back(state: &State, commands: &[Command]) -> bool {
    let has_loaded = |command: &Command| {
        use BuildStep::{Contradicted, NewHistory, TookOver};
        matches!(command, Command::Request {
            action: Action::Build(TookOver(by) | NewHistory(by, _) | Contradicted(by, _)), ..
        } if state.generations.is_running(*by))
    };
    let is_unproven = match state.format {
        ..16 => !commands.iter().any(has_loaded),
        _ => [state.first_epoch(), state.builds.job_since] == [state.unannounced(); 2],
    };
    state.checkpoint().is_some() && is_unproven
}

/// Whether it says that the build on trial has passed, after which there is no going back.
fn ends_trial(state: &State, command: &Command) -> bool {
    matches!(command, Command::Request { action: Action::Build(BuildStep::TookOver(by)), .. }
        if state.builds.is_on_trial() && state.generations.is_running(*by))
}

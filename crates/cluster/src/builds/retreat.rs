//! Turns a rollout round that cannot go on, as an operator would.
//!
//! The build that it goes back to is put on trial like any other, so this can cost only time.

use std::time::Duration;

use tidewater_ledger::{Availability, Build, BuildStep};

use crate::context::{Context, Waiter};
use crate::timing::{REPEAT_EVERY, TIMEOUTS_UNTIL_RETREAT};

#[derive(Default)]
pub(super) struct Retreat {
    next_at: Duration,
    /// Since when the build that has succeeded this node's has had no generation.
    unserved_since: Option<Duration>,
    /// The last build that announced and that a rollout was leaving, and the cluster's format meanwhile.
    left: Option<(Build, u32)>,
}

impl Retreat {
    pub fn tick(&mut self, cx: &mut Context) {
        // Its state may be an old one otherwise.
        if cx.ledger.availability() != Availability::Ready {
            return self.unserved_since = None;
        }
        if let Some(build) = self.for_want_of_nodes(cx).or(self.for_the_format(cx))
            && cx.now >= self.next_at
        {
            self.next_at = cx.now + REPEAT_EVERY;
            let step = BuildStep::RollOut { build, resumes: cx.state().builds().resumes };
            cx.request(Waiter::Nobody, |ledger, now| ledger.take_build_step(step, now));
        }
    }

    /// This node's build, if too few nodes are left of the one that took over from it.
    fn for_want_of_nodes(&mut self, cx: &Context) -> Option<Build> {
        let (ours, builds) = (cx.config.ledger.build, cx.state().builds());
        // A rollout leaves its newcomer only for a reason, such as an operator's doubt of its answers.
        let is_proven = cx.state().newcomer().is_some_and(|it| it != ours);
        let is_succeeded = builds.succeeded() == Some(ours);
        let is_unserved = is_succeeded && is_proven && cx.generations().count() == 0;
        self.unserved_since = is_unserved.then(|| self.unserved_since.unwrap_or(cx.now));
        let patience = TIMEOUTS_UNTIL_RETREAT * cx.config.failure_timeout;
        (cx.now >= self.unserved_since? + patience).then_some(ours)
    }

    /// The current build, if a request to go back has been overtaken by the rise of the format. No node of
    /// the old build could start.
    fn for_the_format(&mut self, cx: &Context) -> Option<Build> {
        let (builds, format) = (cx.state().builds(), cx.state().format());
        // If every node has arrived first, the take-over ends the rollout at once.
        let is_on_trial = builds.candidate() == Some(cx.config.ledger.build);
        let leaving = builds.succeeded().or(is_on_trial.then_some(builds.current));
        self.left = leaving.map(|it| (it, format)).or(self.left);
        let (left, its_format) = self.left?;
        (builds.candidate() == Some(left) && its_format < format).then_some(builds.current)
    }
}

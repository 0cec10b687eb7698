//! Follows a node of a cluster with several replicas from its start until its replica has caught up.
//!
//! Announcements say nothing of that, since another replica makes them. An operator who went by them
//! would stop a node of that other replica next, and none would be left running.
//!
//! Nor do they show that a restored cluster, of any size, has yet to compute what its archive announced.

use std::time::Duration;

use tidewater_ledger::GenerationRecord;

use crate::announce::Announcer;
use crate::context::Context;
use crate::execution::Runtime;
use crate::placement::Plan;
use crate::protocol::HeartbeatReply;
use crate::timing::WAIT_FOR_WORKERS;

#[derive(Default)]
pub(crate) struct Comeback {
    began_at: Option<Duration>,
    is_over: bool,
    has_computed_the_announced: bool,
}

impl Comeback {
    pub fn follow(
        &mut self,
        cx: &Context,
        announcer: &Announcer,
        news: &HeartbeatReply,
        runtime: Option<&Runtime>,
    ) {
        // The comeback of an upgraded node begins only once its build has taken over.
        if cx.wrong_build().is_some() || cx.state().builds().is_on_trial() {
            return;
        }
        if self.is_over(cx) {
            (self.is_over, self.has_computed_the_announced) = (true, true);
            return;
        }
        let began_at = *self.began_at.get_or_insert(cx.now);
        let has_caught_up = |record: &GenerationRecord| {
            let reached = announcer.unfinished_in(record);
            reached >= Plan::of(record).live_from && reached.next() >= cx.state().open_epoch()
        };
        let run = cx.ledger.incarnation();
        let is_left_out = run.is_some_and(|run| news.left_out.contains(&(cx.node(), run)));
        let member = runtime.map(|it| it.status(cx));
        let agrees = runtime.is_some_and(|it| it.agrees_with_the_record(cx));
        let mut members = cx.generations().flat_map(|it| &it.members).peekable();
        let is_left_to_others = members.peek().is_some() && members.all(|it| it.node != cx.node());
        self.has_computed_the_announced |= cx.state().builds().fence.is_some()
            || match &member {
                Some(it) => !it.is_recovering && agrees,
                None => {
                    announcer.uncomputed() >= cx.state().unannounced()
                        || is_left_to_others
                        || cx.now > began_at + WAIT_FOR_WORKERS
                }
            };
        self.is_over |= cx.state().builds().fence.is_some()
            || match member {
                Some(it) => {
                    !it.is_recovering && cx.generation(it.generation).is_some_and(has_caught_up)
                }
                None => is_left_out || cx.now > began_at + WAIT_FOR_WORKERS,
            };
    }

    pub fn is_over(&self, cx: &Context) -> bool {
        let is_all_saved = cx.state().first_epoch() >= cx.state().unannounced();
        (self.is_over || cx.places() == 1) && (self.has_computed_the_announced || is_all_saved)
    }
}

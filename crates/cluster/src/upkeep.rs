//! Tells the ledger when its repairs, and a resize's copies, must give way to the job.

use std::time::Duration;

use crate::announce::Announcer;
use crate::context::Context;
use crate::protocol::{Backpressure, HeartbeatReply};
use crate::timing::{COPIES_AWAIT_CHUNK, COPIES_AWAIT_NEWS, REPAIR_CYCLE};

pub(crate) struct Upkeep {
    /// When this node last had no backlog of announcements.
    kept_up_at: Duration,
    /// When a resize last had no copies to make.
    no_copies_at: Duration,
    /// The bytes of the pending checkpoint, and since when input has waited for more.
    awaited_save: (u64, Duration),
}

impl Upkeep {
    pub fn new(now: Duration) -> Upkeep {
        Upkeep { kept_up_at: now, no_copies_at: now, awaited_save: (0, now) }
    }

    pub fn tick(
        &mut self,
        cx: &mut Context,
        announcer: &Announcer,
        news: &HeartbeatReply,
        free_disk: Option<u64>,
    ) {
        self.put_catching_up_first(cx, announcer);
        set_room(cx, news, free_disk);
        self.put_checkpoints_first(cx, news);
    }

    fn put_catching_up_first(&mut self, cx: &mut Context, announcer: &Announcer) {
        let is_behind = announcer.backlog_from(cx).next().next() < cx.state().open_epoch();
        self.kept_up_at = if is_behind { self.kept_up_at } else { cx.now };
        let cycles = (cx.now - self.kept_up_at).div_duration_f64(REPAIR_CYCLE);
        cx.ledger.give_way(is_behind && cycles.fract() < 0.8);
    }

    fn put_checkpoints_first(&mut self, cx: &mut Context, news: &HeartbeatReply) {
        if cx.ledger.room_to_copy() == 0 {
            self.no_copies_at = cx.now;
        }
        let input_waits = news.backpressure == Some(Backpressure::Disk);
        let saved = cx.state().pending_checkpoint().map_or(0, |it| it.bytes());
        if !input_waits || saved != self.awaited_save.0 {
            self.awaited_save = (saved, cx.now);
        }
        cx.ledger.disk_budget().have_copies_give_way(
            (input_waits && cx.now < self.awaited_save.1 + COPIES_AWAIT_CHUNK)
                || cx.now < self.no_copies_at + COPIES_AWAIT_NEWS,
        );
    }
}

fn set_room(cx: &mut Context, news: &HeartbeatReply, free_disk: Option<u64>) {
    let rebuilds_down_to = match news.backpressure {
        // No checkpoint fits, so to have more room than the others is of no use. Logs differ a little.
        // But none at all is the mark of another program, which may give it back.
        Some(Backpressure::Outgrown { free: Some(free) }) if free > 0 => Some(free - free / 8),
        // No majority is whole, so one more lost disk could lose data. A repair that can be finished then
        // comes before a checkpoint that has failed. One that cannot would take its room for nothing.
        Some(Backpressure::Outgrown { free: None }) => {
            free_disk.filter(|&free| free >= cx.ledger.room_to_rebuild()).map(|_| 0)
        }
        _ => None,
    };
    cx.ledger.disk_budget().rebuild_down_to(rebuilds_down_to);
    cx.ledger.disk_budget().set_free(match news.backpressure {
        Some(Backpressure::Outgrown { .. }) => 0,
        _ => free_disk.unwrap_or(0),
    });
}

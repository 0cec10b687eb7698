//! One node's part in handing the cluster over to another build.

use tidewater_ledger::{BuildStep, NewBuild, Ticket};

use super::read_back::ReadBack;
use super::retreat::Retreat;
use super::status::WrongBuildTimer;
use super::takeover::Takeover;
use super::upgrade_hold::UpgradeHold;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Handovers {
    wrong_build: WrongBuildTimer,
    hold: UpgradeHold,
    retreat: Retreat,
    pub takeover: Takeover,
    pub read_back: ReadBack,
}

impl Handovers {
    /// Takes an operator's request. It may first be held back, and then the stored data is read back.
    pub fn request(
        &mut self,
        cx: &mut Context,
        client: Ticket,
        new: Option<NewBuild>,
        resumes: u64,
    ) {
        let step = match cx.state().format() {
            ..16 => new.map_or(BuildStep::Resume, |new| BuildStep::Request { new, resumes }),
            _ => BuildStep::Order { new, resumes },
        };
        if !new.is_some_and(|new| self.hold.holds(cx, client, new, &step)) {
            self.read_back.request(cx, client, step);
        }
    }

    pub fn withdraw(&mut self, cx: &mut Context, client: Ticket) {
        self.hold.withdraw(cx, client);
        self.read_back.withdraw(cx, client);
    }

    /// Whether an upgrade is waiting for epochs to be tried on.
    pub fn prepares_upgrade(&self) -> bool {
        self.hold.is_active()
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.wrong_build.tick(cx);
        self.retreat.tick(cx);
        for (client, step) in self.hold.tick(cx) {
            self.read_back.request(cx, client, step);
        }
        self.read_back.tick(cx);
    }
}

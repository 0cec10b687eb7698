//! Takes a conversion's turns, in which the shards and the top work as they do in any epoch.

use std::mem::take;

use tidewater_dataflow::{Capability, Epoch, OperatorBuilder, Scope, Watch};

use super::message::Message;
use super::rounds::{self, Rounds};
use super::saved::SavedLayout;
use crate::agenda::{Agenda, CONVERT, OPEN, later};
use crate::apply::Apply;
use crate::message;
use crate::phase::Context;
use crate::port::{Port, Run};
use crate::solve::{Parcel, Solve};

pub struct Conversion {
    rounds: Rounds,
    pub port: Port<Message>,
    apply: Apply,
    solve: Solve,
    /// The first epoch that this worker has heard of, and whether that begins with a conversion.
    first: Option<(Epoch, bool)>,
}

impl Conversion {
    pub fn new(scope: &Scope, operator: &mut OperatorBuilder, hops: &Scope) -> Self {
        let (apply, solve, first) = Default::default();
        let port = Port::new(operator, hops, Watch::Nothing);
        Self { rounds: Rounds::new(SavedLayout::new(scope)), port, apply, solve, first }
    }

    /// Books the turn that opens an epoch, and before it any conversion. All workers decide alike.
    pub fn book_start(&mut self, capability: Capability, agenda: &mut Agenda) {
        let epoch = capability.epoch();
        agenda.book(later(&capability, OPEN, 0));
        if self.first.is_none() {
            let is_needed = epoch > Epoch(0) && !self.rounds.layout.is_current();
            self.first = Some((epoch, is_needed));
            if is_needed {
                agenda.is_converting = true;
                agenda.book(later(&capability, CONVERT, rounds::REPAIR));
                agenda.book(capability);
            }
        }
    }

    /// Call it as an epoch opens. Returns whether a conversion has begun that epoch's journal already.
    pub fn open(&self, epoch: Epoch) -> bool {
        self.rounds.layout.note_current();
        self.first == Some((epoch, true))
    }

    pub fn run(
        &mut self,
        mut run: Run,
        (rows, parcels): (&mut Port<message::Message>, &mut Port<Parcel>),
        cx: &mut Context,
    ) {
        let Self { rounds, port, apply, solve, .. } = self;
        apply.defers_repairs = run.turn.round < rounds::REPAIR;
        solve.is_final = run.turn.round >= rounds::SOLVE;
        run.in_rounds(rounds, port, cx);
        rows.output.send(&run.capability, take(&mut rounds.rows));
        if run.turn.round < rounds::FINISH {
            run.of(apply, rows, cx);
            solve.report(take(&mut apply.reports), cx.middles);
            run.of(solve, parcels, cx);
        } else {
            (*apply, *solve, run.agenda.is_converting) = Default::default();
        }
        // The output has not changed.
        cx.take_digest();
    }
}

//! Books the turns of a [stage](crate::stage), in the epochs that have it.

use std::collections::BTreeMap;
use std::mem::take;

use tidewater_dataflow::{Capability, Epoch, Input, OperatorBuilder, Scope, Watch, WorkerId};

use crate::agenda::{APPLY, Agenda, OPEN, STAGE_BEFORE, Turn, later};
use crate::load::Load;
use crate::phase::Context;
use crate::port::{Port, Run, enter};
use crate::present::{Applied, Correction, Memory, Present};
use crate::stage::{Ahead, AsPhase, News, Stage, WithRows};

pub struct Host<S: Stage> {
    /// The phase that it runs in.
    begins: u32,
    phase: AsPhase<S>,
    port: Port<S::Message>,
    input: Option<Input<S::Row>>,
    /// Word that an epoch has this stage. It goes to worker 0, and from there to all. Notes come this way too.
    news: Port<News<S::Note>>,
    /// The last epoch that this worker has surveyed, and the notes that wait for the next.
    surveyed: Option<Epoch>,
    notes: Vec<(Capability, Vec<S::Note>)>,
    /// The round in which the stage shares its survey.
    sharing: Option<Capability>,
    /// Whom this worker tells.
    told: std::ops::Range<u32>,
    /// The epochs that are known to have the stage and have yet to begin it, with their rows.
    rows: BTreeMap<Epoch, Vec<S::Row>>,
}

impl<S: Stage> Host<S> {
    /// Rows and news travel at the time of the changes, so they need no frontier of their own.
    pub fn new(
        (stage, rows): WithRows<S>,
        begins: u32,
        operator: &mut OperatorBuilder,
        loops: [&Scope; 3],
    ) -> Self {
        let (scope, rows) = (loops[2], rows.map(|rows| enter(&rows, loops, APPLY)));
        Self {
            begins,
            phase: AsPhase { stage, rows: Vec::new(), memory: Memory::default() },
            port: Port::new(operator, scope, Watch::Nothing),
            input: rows.map(|rows| operator.input(&rows, Watch::Nothing)),
            news: Port::new(operator, scope, Watch::Nothing),
            surveyed: None,
            notes: Vec::new(),
            sharing: None,
            told: if scope.worker() == WorkerId(0) { 1..scope.workers() } else { 0..1 },
            rows: BTreeMap::new(),
        }
    }

    /// Returns how many messages have arrived.
    pub fn accept(&mut self, agenda: &mut Agenda, is_due: impl Fn(Turn) -> bool) -> usize {
        while let Some((capability, mut rows)) = self.input.as_mut().and_then(Iterator::next) {
            if self.phase.stage.hear(capability.epoch(), &mut rows) {
                self.book(&capability, agenda).extend(rows);
            }
        }
        while let Some((capability, news)) = self.news.input.next() {
            let mut notes = Vec::new();
            for news in news {
                match news {
                    News::Runs(_) => _ = self.book(&capability, agenda),
                    News::Note(note) => notes.push(note),
                }
            }
            self.notes.extend((!notes.is_empty()).then_some((capability, notes)));
        }
        self.pass_notes();
        if let Some(capability) = self.sharing.take_if(|it| is_due(Turn::of(it))) {
            self.tell(&capability, S::share);
        }
        self.port.accept(agenda)
    }

    fn pass_notes(&mut self) {
        while let Some((capability, notes)) =
            self.notes.pop_if(|it| Some(it.0.epoch()) == self.surveyed)
        {
            self.tell(&capability, |stage, out| {
                notes.into_iter().for_each(|note| stage.hear_note(note, out));
            });
        }
    }

    /// Sends the notes that the stage `writes`.
    fn tell(&mut self, capability: &Capability, writes: impl FnOnce(&mut S, &mut Vec<S::Note>)) {
        let mut notes = Vec::new();
        writes(&mut self.phase.stage, &mut notes);
        self.news.output.send(capability, notes.into_iter().map(News::Note).collect());
    }

    /// Call it once the last epoch is complete, before its journal is sealed, which needs the memory.
    pub fn end_epoch(&mut self) {
        self.phase.memory.end_epoch();
    }

    /// Call it in the epoch's first step, before anything changes.
    pub fn begin_epoch(&mut self, run: &mut Run, cx: &mut Context) {
        if self.phase.stage.begin_epoch(cx.epoch) {
            self.book(&later(&run.capability, APPLY, 0), run.agenda);
        }
        let (AsPhase { stage, memory, .. }, mut notes) = (&mut self.phase, Vec::new());
        let shares = stage.survey(&mut Present::new(cx, memory), &mut notes);
        self.surveyed = Some(cx.epoch);
        self.sharing = shares.then(|| later(&run.capability, OPEN, 1));
        self.tell(&run.capability, |_, out| *out = notes);
        self.pass_notes();
    }

    /// Notes that an epoch has the stage, and returns its rows so far.
    fn book(&mut self, applying: &Capability, agenda: &mut Agenda) -> &mut Vec<S::Row> {
        if self.begins == STAGE_BEFORE {
            agenda.book(applying.clone());
        }
        self.rows.entry(applying.epoch()).or_insert_with(|| {
            let news = self.told.clone().map(WorkerId).map(News::Runs);
            self.news.output.send(applying, news.collect());
            agenda.book(later(applying, self.begins, 0));
            Vec::new()
        })
    }

    /// Returns the corrections that the stage has made ahead. It keeps its turn until the epoch closes.
    pub fn work_ahead(&mut self, run: &mut Run, cx: &mut Context) -> Vec<Correction> {
        if self.rows.contains_key(&cx.epoch) || self.port.waiting_for(run.turn) > 0 {
            let has_closed = run.agenda.has_closed(cx.epoch);
            run.of(&mut Ahead(&mut self.phase, has_closed), &mut self.port, cx);
            if !has_closed {
                run.agenda.book(run.capability.clone());
            }
        }
        take(&mut self.phase.memory.corrections)
    }

    /// Tells the stage what the epoch's changes have done so far, and of the accounts and ends that a load has staged.
    pub fn tell_of_changes(&mut self, load: &Load, cx: &Context) {
        let (counts, (accounts, ends)) = (cx.shard.counts(), load.size());
        self.phase.stage.hear_of_changes(Applied {
            new_accounts: counts.made + accounts as u64,
            new_links: counts.came + ends as u64 / 2,
            lost_links: counts.went,
        });
    }

    /// Returns the corrections that the stage has made in this step.
    pub fn run(&mut self, run: &mut Run, cx: &mut Context) -> Vec<Correction> {
        self.phase.rows = self.rows.remove(&cx.epoch).unwrap_or_default();
        run.in_rounds(&mut self.phase, &mut self.port, cx);
        take(&mut self.phase.memory.corrections)
    }
}

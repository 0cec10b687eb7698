//! The order of the steps, and who handles each message.

use std::collections::VecDeque;

use hashbrown::hash_map::IntoIter;
use tidewater::{Epoch, Retention, Scope, Timestamp};
use tidewater_rings::{Applied, BlockId, Present, Reading, Stage};

use super::message::{Finding, Message};
use super::muting::{Counting, Muting};
use super::pairs::{Cause, Pairs, Reason, Sweep, Touched};
use super::row::Row;
use crate::dated::Dated;
use crate::dormant_ends::DormantEnds;
use crate::inputs::{Fact, HubLimit, Says};
use crate::keyed::Keys;
use crate::pair::{HELD_WHILE_CUT, Pair};
use crate::reserve::{Findings, Lapsing, Note, SharedExposure, Survey, Surveyor};

/// How many pairs are handled with the locks taken once, and their records fetched together.
const AT_A_TIME: usize = 64;

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Gather,
    Count,
    Mute,
    Correct,
}

pub struct Links {
    closed_at: Box<dyn Fn(Epoch) -> Option<i64> + Send>,
    /// Only text ids have them.
    dormant_ends: Option<DormantEnds>,
    muting: Muting,
    pairs: Pairs,
    keys: Keys,
    survey: Survey,
    surveyor: Surveyor,
    exposure: SharedExposure,
    /// Whether the stage has run since the last survey, if there has been one.
    has_run: Option<bool>,
    step: Step,
    counting: Counting,
    /// What the present step has yet to get through.
    causes: VecDeque<(Pair, Cause)>,
    blocks: Vec<BlockId>,
    rechecks: Vec<(BlockId, u64)>,
    touched: IntoIter<Pair, Touched>,
    sweep: Sweep,
    corrections: Vec<(Pair, Reason)>,
}

impl Links {
    pub fn new(
        scope: &Scope,
        retention: &Retention,
        kinds: &[String],
        exposure: SharedExposure,
        dormant_ends: Option<DormantEnds>,
    ) -> Self {
        Self {
            closed_at: Box::new(scope.closed_at()),
            muting: Muting::new(scope, retention, kinds),
            pairs: Pairs::new(scope, retention, dormant_ends.is_some()),
            keys: Keys::new(scope, retention, dormant_ends.is_some()),
            dormant_ends,
            survey: Survey::default(),
            surveyor: Surveyor::new(exposure.clone(), scope.workers()),
            exposure,
            has_run: None,
            step: Step::Gather,
            counting: Counting::Off,
            causes: VecDeque::new(),
            blocks: Vec::new(),
            rechecks: Vec::new(),
            touched: IntoIter::default(),
            sweep: Sweep::default(),
            corrections: Vec::new(),
        }
    }

    pub fn ignored(&self) -> Dated<u64, ()> {
        self.muting.ignored.clone()
    }

    /// Tells of the epoch's changes in a block, and if need be of all its links.
    fn gather_from(&self, block: BlockId, graph: &mut Present, out: &mut Vec<Message>) {
        graph.changes_in(block, |(account, far, delta)| {
            out.extend((account < far).then_some(Message::Touched((account, far), delta)));
        });
        if self.counting == Counting::Afresh {
            for (account, ..) in graph.ends(block, None).filter(|end| end.2 > 0) {
                match out.last_mut() {
                    Some(Message::Degree(last, links)) if *last == account => *links += 1,
                    _ => out.push(Message::Degree(account, 1)),
                }
            }
        }
    }

    fn correct(&mut self, graph: &mut Present, out: &mut Vec<Message>) {
        self.pairs.correct(&self.corrections, |account| self.muting.is_muted(account), graph, out);
        self.corrections.clear();
    }

    fn finding(&self, pair: Pair, delta: i64, held: i64) -> Finding {
        Finding { pair, delta, held, more_keys: 0, is_smaller_muted: self.muting.is_muted(pair.0) }
    }

    /// Sends a finding on by way of the block that has its pair, if any does.
    fn look_up(finding: Finding, graph: &Present, out: &mut Vec<Message>) {
        let block = graph.block_of_end(finding.pair.0, finding.pair.1);
        out.push(block.map_or(Message::Found(finding), |it| Message::Read(it, finding)));
    }
}

impl Stage for Links {
    type Row = Row;
    type Message = Message;
    type Note = Note;

    fn begin_epoch(&mut self, epoch: Epoch) -> bool {
        (self.causes, self.rechecks, self.sweep) = Default::default();
        self.muting.begin_epoch() | self.pairs.begin_epoch() | self.keys.begin_epoch(epoch)
    }

    fn survey(&mut self, graph: &Present, out: &mut Vec<Note>) -> bool {
        if self.muting.begin_recount() {
            out.extend(self.pairs.passing_links().into_iter().map(|it| Note::Passing(it.0, it.1)));
        }
        let (limits, ignores) = (self.muting.limits(), !self.muting.ignored.now().is_empty());
        let has_run = self.has_run.replace(false);
        let findings = Findings {
            epoch: graph.epoch(),
            groups: self.survey.revise(graph),
            unseen: self.survey.unseen(),
            tally: self.muting.tally().clone(),
            checks_links: has_run == Some(true) || ignores || !limits.is_empty(),
            limits,
            with_cut_links: self.muting.accounts_with_cut_links(),
            kept_sightings: self.pairs.sightings().iter().sum(),
            keys: self.keys.size(),
            lapsing: Lapsing::default(),
        };
        // While any worker has a sighting, the stage runs on all.
        let may_have_sightings = has_run.unwrap_or(graph.epoch() > Epoch(0));
        self.surveyor.take(findings, may_have_sightings);
        may_have_sightings
    }

    fn share(&mut self, out: &mut Vec<Note>) {
        let [connecting, cut] = self.pairs.sightings();
        let over_limits = self.muting.over_limits.as_ref().map(|it| it.groups.clone());
        let over_limits = over_limits.unwrap_or_default();
        out.push(self.surveyor.part(Lapsing {
            connecting,
            cut,
            over_limits,
            ..Lapsing::default()
        }));
    }

    fn hear_note(&mut self, note: Note, out: &mut Vec<Note>) {
        match note {
            Note::Passing(account, links) => self.muting.add_passing(account, links),
            Note::Part(part) => self.surveyor.hear_part(&part, out),
            Note::Sum(_, sum) => self.surveyor.hear_sum(*sum),
        }
    }

    fn hear(&mut self, epoch: Epoch, rows: &[Row]) {
        for row in rows {
            match *row {
                Row::Limit(_, ref limit) => {
                    self.exposure.lock().new_limits.push((epoch, HubLimit::clone(limit)))
                }
                Row::Marked(_, ref marks) => {
                    marks.iter().for_each(|it| self.exposure.lock().hear_mark(epoch, it.0, it.1))
                }
                Row::Fact(_) => {}
            }
        }
    }

    fn hear_of_changes(&mut self, applied: Applied) {
        self.exposure.lock().applied = applied;
    }

    fn start(&mut self, rows: Vec<Row>, graph: &mut Present, out: &mut Vec<Message>) {
        let (mut marks, mut limits) = (Vec::new(), Vec::new());
        for row in rows {
            match row {
                Row::Limit(_, limit) => limits.push(*limit),
                Row::Fact(fact @ Fact { says: Says::Keyed(_), .. }) => {
                    self.keys.take(graph.epoch(), fact)
                }
                Row::Fact(Fact { account, says: Says::Ignore(value), .. }) => {
                    marks.push((account, value))
                }
                Row::Fact(Fact { account, other: Some(other), says }) if account != other => {
                    let pair = (account.min(other), account.max(other));
                    match says {
                        Says::Until(until) => self.causes.push_back((pair, Cause::Sighted(until))),
                        _ => self.causes.push_front((pair, Cause::Unlinked)),
                    }
                }
                Row::Fact(_) | Row::Marked(..) => {}
            }
        }
        self.counting = self.muting.apply(graph.epoch(), marks, limits);
        // Nothing lapses in an epoch that an earlier release closed, which has no time.
        let now = Timestamp((self.closed_at)(graph.epoch()).unwrap_or(i64::MIN));
        self.pairs.follow_leap((graph.epoch(), now), &mut self.causes, out);
        self.has_run = Some(true);
        self.pairs.start(now, self.counting);
        self.keys.start(graph.epoch(), now);
        (self.step, self.blocks) = (Step::Gather, graph.blocks());
    }

    fn begin(&mut self, round: u32, graph: &mut Present, out: &mut Vec<Message>) {
        self.causes = VecDeque::new();
        match round + u32::from(self.counting == Counting::Off) {
            1 => {
                self.step = Step::Count;
                self.sweep = self.pairs.count_touched(self.counting, out);
            }
            2 => {
                self.step = Step::Mute;
                for account in self.muting.decide(graph.epoch()) {
                    let blocks = graph.blocks_of(account).into_iter();
                    out.extend(blocks.map(|block| Message::RecheckAll(block, account)));
                }
                self.pairs.recheck(out);
            }
            _ => (self.step, (self.touched, self.sweep)) = (Step::Correct, self.pairs.take_work()),
        }
    }

    fn work(&mut self, graph: &mut Present, out: &mut Vec<Message>) -> Option<usize> {
        let some = Vec::from_iter(self.causes.drain(..AT_A_TIME.min(self.causes.len())));
        (!some.is_empty()).then(|| self.pairs.touch(graph.epoch(), &some, out))?;
        Some(AT_A_TIME)
    }

    fn work_between_messages(
        &mut self,
        graph: &mut Present,
        out: &mut Vec<Message>,
    ) -> Option<usize> {
        let sent = out.len();
        if !self.corrections.is_empty() {
            self.correct(graph, out);
        } else if let Some(block) = self.blocks.pop() {
            self.gather_from(block, graph, out);
        } else if self.step == Step::Gather {
            self.keys.work(graph.epoch(), |pair, more| out.push(Message::Keyed(pair, more)))?;
            out.extend(self.keys.dormant.take_changes().map(|it| Message::Dormant(it.0, it.1)));
        } else if let Some((block, account)) = self.rechecks.pop() {
            let ends = graph.ends(block, Some(account));
            let links = ends.filter(|end| end.2 > 0 || end.2 == HELD_WHILE_CUT);
            out.extend(links.map(|(a, b, held)| Message::Recheck((a.min(b), a.max(b)), held)));
        } else if self.touched.len() > 0 {
            let some = self.touched.by_ref().take(AT_A_TIME);
            self.corrections.extend(some.map(|(pair, it)| (pair, Reason::Touched(it))));
            if self.touched.len() == 0 {
                self.touched = IntoIter::default();
            }
            self.correct(graph, out);
        } else {
            let pairs = self.pairs.next_of(&mut self.sweep, AT_A_TIME)?;
            if self.step == Step::Count {
                self.pairs.count_swept(&pairs, self.counting, out);
            } else {
                self.corrections.extend(pairs.into_iter().map(|pair| (pair, Reason::Lapsed)));
                self.correct(graph, out);
            }
        }
        Some(AT_A_TIME.max(out.len() - sent))
    }

    fn reads(message: &Message) -> Option<Reading> {
        match *message {
            Message::Touched(pair, _) | Message::Keyed(pair, _) => Some(Reading::Blocks(pair.0)),
            Message::Read(block, Finding { pair, .. }) => Some(Reading::Sum(block, pair.0, pair.1)),
            _ => None,
        }
    }

    fn handle(&mut self, message: Message, graph: &mut Present, out: &mut Vec<Message>) {
        match message {
            Message::Touched(pair, delta) => {
                Self::look_up(self.finding(pair, delta, 0), graph, out)
            }
            Message::Keyed(pair, more_keys) => {
                Self::look_up(Finding { more_keys, ..self.finding(pair, 0, 0) }, graph, out)
            }
            Message::Read(block, it) => {
                let held = graph.sum(block, it.pair.0, it.pair.1);
                out.push(Message::Found(Finding { held, ..it }));
            }
            Message::Recheck(pair, held) => out.push(Message::Found(self.finding(pair, 0, held))),
            Message::Found(Finding { pair, held, is_smaller_muted, .. })
                if self.step == Step::Mute && !self.pairs.is_touched(pair) =>
            {
                self.corrections.push((pair, Reason::Rechecked { held, is_smaller_muted }));
                if self.corrections.len() == AT_A_TIME {
                    self.correct(graph, out);
                }
            }
            Message::Found(finding) => {
                let matters = self.counting != Counting::Off
                    || finding.more_keys != 0
                    || finding.is_smaller_muted
                    || self.muting.is_muted(finding.pair.1);
                self.pairs.note(finding, matters);
            }
            Message::Degree(account, more) => self.muting.add_links(account, more),
            Message::RecheckAll(block, account) => self.rechecks.push((block, account)),
            Message::Cut(account, is_cut) => self.muting.count_cut(graph.epoch(), account, is_cut),
            Message::Dormant(account, is_more) => {
                self.dormant_ends.iter().for_each(|it| it.count(account, is_more))
            }
            Message::Passing(account, is_more) => {
                self.muting.add_passing(account, if is_more { 1 } else { -1 });
            }
        }
    }

    fn needs_next_round(&self) -> bool {
        self.pairs.has_work() || self.muting.is_undecided()
    }
}

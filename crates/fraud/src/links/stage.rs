//! The order of the steps, and who handles each message.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use hashbrown::hash_map::IntoIter;
use tidewater::{Epoch, Retention, Router, Scope, SecretHasher, Timestamp};
use tidewater_rings::{Applied, Present, Reading, Stage};

use super::ahead::Tables;
use super::forecast::Forecast;
use super::message::{Finding, Message};
use super::muting::{Counting, Cut, Muting};
use super::pairs::{Cause, Pairs, Reason, Touched};
use super::records::{Change, Sweep};
use super::row::Row;
use super::sums::Sums;
use super::upcoming::{Upcoming, Waited};
use crate::dated::Dated;
use crate::dormant::Missed;
use crate::dormant_ends::DormantEnds;
use crate::keyed::Keys;
use crate::pair::{HELD_WHILE_CUT, Pair, Record};
use crate::reserve::{Findings, KeyCensus, Lapsing, Note, SharedExposure, Survey, Surveyor};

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
    hasher: SecretHasher,
    router: Router,
    has_skipped: Box<dyn Fn(Epoch) -> bool + Send>,
    sums: Sums,
    forecast: Forecast,
    /// The epoch that has begun.
    epoch: Option<Epoch>,
    upcoming: BTreeMap<Epoch, Upcoming>,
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
    discounted: Vec<(Pair, Option<Record>)>,
    changes: Range<u32>,
    uncounted: Range<u32>,
    rechecks: Vec<u64>,
    /// One of those accounts, and the far ends and held sums of the links that it has left.
    recheck: (u64, Vec<(u64, i64)>),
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
        sums: Sums,
    ) -> Self {
        let skipped_time = scope.skipped_time();
        let of_leaps = (dormant_ends.is_some(), Missed::new(scope));
        Self {
            hasher: scope.hasher(),
            router: scope.router(),
            has_skipped: Box::new(move |epoch| skipped_time(epoch).is_some()),
            sums,
            forecast: Forecast::new(scope.hasher()),
            epoch: None,
            upcoming: BTreeMap::new(),
            discounted: Vec::new(),
            closed_at: Box::new(scope.closed_at()),
            muting: Muting::new(scope, retention, kinds),
            pairs: Pairs::new(scope, retention, of_leaps.clone()),
            keys: Keys::new(scope, retention, of_leaps),
            dormant_ends,
            survey: Survey::default(),
            surveyor: Surveyor::new(exposure.clone(), scope.workers()),
            exposure,
            has_run: None,
            step: Step::Gather,
            counting: Counting::Off,
            causes: VecDeque::new(),
            changes: 0..0,
            uncounted: 0..0,
            rechecks: Vec::new(),
            recheck: Default::default(),
            touched: IntoIter::default(),
            sweep: Sweep::default(),
            corrections: Vec::new(),
        }
    }

    pub fn muted(&self) -> Dated<u64, ()> {
        self.muting.muted.clone()
    }

    pub fn ignored(&self) -> Dated<u64, ()> {
        self.muting.ignored.clone()
    }

    /// Nothing lapses in an epoch that an earlier release closed, which has no time.
    fn time_of(&self, epoch: Epoch) -> Timestamp {
        Timestamp((self.closed_at)(epoch).unwrap_or(i64::MIN))
    }

    fn mute(&mut self, graph: &Present, out: &mut Vec<Message>) {
        self.step = Step::Mute;
        for account in self.muting.decide(graph.epoch()) {
            out.extend(graph.home_of(account).map(|home| Message::RecheckAll(home, account)));
        }
        self.pairs.recheck(out);
    }

    fn correct(&mut self, graph: &mut Present, out: &mut Vec<Message>) {
        self.pairs.correct(&self.corrections, |account| self.muting.is_muted(account), graph, out);
        self.corrections.clear();
    }

    fn finding(&self, pair: Pair, delta: i64, held: i64) -> Finding {
        Finding { pair, delta, held, more_keys: 0, is_smaller_muted: self.muting.is_muted(pair.0) }
    }

    /// On the smaller account's owner: sends a finding on by way of its link.
    fn look_up(finding: Finding, graph: &Present, out: &mut Vec<Message>) {
        out.push(match graph.key_of(finding.pair) {
            key if key == finding.pair.0 => Self::to_home_of(key, finding, graph),
            _ => Message::Locate(finding),
        });
    }

    fn to_home_of(key: u64, finding: Finding, graph: &Present) -> Message {
        graph.home_of(key).map_or(Message::Found(finding), |home| Message::Read(home, finding))
    }
}

impl Stage for Links {
    type Row = Row;
    type Message = Message;
    type Note = Note;

    fn begin_epoch(&mut self, epoch: Epoch) -> bool {
        (self.causes, self.rechecks, self.recheck, self.sweep) = Default::default();
        (self.epoch, self.discounted) = (Some(epoch), Vec::new());
        self.upcoming.retain(|&it, _| it >= epoch);
        let runs =
            self.muting.begin_epoch() | self.pairs.begin_epoch() | self.keys.begin_epoch(epoch);
        self.pairs.records.tells_of_passing = self.muting.is_counting();
        let upcoming = self.upcoming.entry(epoch).or_default();
        if let Some([last, guess, next]) = self.forecast.begin_epoch(epoch) {
            self.pairs.records.prepare((last, next));
            upcoming.ahead.begin(guess);
        }
        upcoming.needs_all_steps |= self.pairs.has_dormant() || !self.keys.is_empty();
        self.sums.begin_epoch(epoch);
        if upcoming.has_sum {
            self.sums.note_one();
        }
        runs
    }

    fn survey(&mut self, graph: &mut Present, out: &mut Vec<Note>) -> bool {
        if self.muting.begin_recount() {
            let passing = self.pairs.records.passing_links(self.hasher);
            out.extend(passing.into_iter().map(|it| Note::Passing(it.0, it.1)));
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
            kept: self.pairs.records.upheld()[0],
            keys: KeyCensus::of(self.keys.totals(), &self.keys.now(), graph.epoch().0),
            lapsing: Lapsing::default(),
        };
        // While any worker has a sighting, the stage runs on all.
        let may_have_sightings = has_run.unwrap_or(graph.epoch() > Epoch(0));
        if may_have_sightings {
            let hubs = findings.groups.doubtful_hubs(self.muting.limit_of_kind());
            out.extend(hubs.map(|it| Note::Doubt(graph.worker(), it)));
        }
        self.surveyor.take(findings, may_have_sightings);
        may_have_sightings
    }

    fn share(&mut self, out: &mut Vec<Note>) {
        let over_limits = self.muting.over_limits.as_ref().map(|it| it.groups.clone());
        let counts = (self.pairs.records.upheld(), over_limits.unwrap_or_default());
        out.push(self.surveyor.part(counts, &self.pairs.records.now(), &self.keys.now()));
    }

    fn hear_note(&mut self, note: Note, out: &mut Vec<Note>) {
        match note {
            Note::Passing(account, links) => self.muting.add_passing(account, links),
            Note::Doubt(worker, hub) => {
                out.push(Note::Degree(worker, hub, self.muting.degree(hub)))
            }
            Note::Degree(_, hub, degree) => self.surveyor.hear_degree(hub, degree),
            Note::Part(part) => self.surveyor.hear_part(&part, out),
            Note::Sum(_, sum) => self.surveyor.hear_sum(*sum),
        }
    }

    fn hear(&mut self, epoch: Epoch, rows: &mut Vec<Row>) -> bool {
        let upcoming = self.upcoming.entry(epoch).or_default();
        let runs = upcoming.hear(epoch, rows, &self.router, &self.exposure);
        if upcoming.has_sum && self.epoch == Some(epoch) {
            self.sums.note_one();
        }
        runs
    }

    fn work_ahead(
        &mut self,
        has_closed: bool,
        graph: &mut Present,
        out: &mut Vec<Message>,
    ) -> Option<usize> {
        let closed_at = has_closed.then(|| self.time_of(graph.epoch()));
        // Among sums, the stage would have to look up and remember each pair that had lapsed ahead.
        self.forecast.lapses_ahead = self.forecast.lapses_ahead && !self.sums.may_exist();
        let Self { pairs, muting, forecast, .. } = self;
        muting.count_cuts(graph.epoch());
        let upcoming = self.upcoming.get_mut(&graph.epoch()).expect("the epoch has begun");
        let done = upcoming.ahead.work(closed_at, Tables { pairs, muting, forecast }, graph, out);
        let leaves_lapses = has_closed && done.is_none() && upcoming.ahead.leaves_lapses();
        if (upcoming.needs_all_steps || leaves_lapses) && !self.sums.may_exist() {
            upcoming.take_all_steps(true, graph, out);
        }
        done
    }

    fn hear_of_changes(&mut self, applied: Applied) {
        self.exposure.lock().applied = applied;
    }

    fn start(&mut self, rows: Vec<Row>, graph: &mut Present, out: &mut Vec<Message>) {
        let (epoch, now) = (graph.epoch(), self.time_of(graph.epoch()));
        let mut upcoming = self.upcoming.remove(&epoch).expect("the epoch has begun");
        let Waited { unlinks, keyed, marks, limits } = upcoming.close(rows);
        let Upcoming { mut ahead, takes_all_steps, .. } = upcoming;
        self.causes.extend(unlinks.into_iter().map(|pair| (pair, Cause::Unlinked)));
        keyed.into_iter().for_each(|fact| self.keys.take(epoch, fact));
        self.forecast.note_close(epoch, now);
        self.counting = self.muting.apply(epoch, marks, limits);
        self.has_run = Some(true);
        self.pairs.records.tells_of_passing = self.counting == Counting::Changes;
        ahead.repeat_unlinked(&mut self.causes, self.hasher);
        let sightings = (ahead.former(), &ahead.sighted[..]);
        self.pairs.follow_leap((epoch, now), sightings, &mut self.causes);
        self.keys.start(epoch, now);

        let reads_links = self.sums.may_exist() || self.counting == Counting::Afresh;
        if !(takes_all_steps || reads_links || (self.has_skipped)(epoch)) {
            self.pairs.start_without_sweep(now);
            return self.mute(graph, out);
        }
        self.pairs.start(now, ahead.take_left(), self.counting == Counting::Afresh);
        self.step = Step::Gather;
        if self.counting == Counting::Afresh {
            self.uncounted = graph.pages();
        }
        if self.sums.may_exist() {
            self.changes = graph.pages_of_changes();
            self.discounted.extend(ahead.into_corrected());
        }
    }

    fn begin(&mut self, round: u32, graph: &mut Present, out: &mut Vec<Message>) {
        (self.causes, self.discounted) = Default::default();
        match round + u32::from(self.counting == Counting::Off) {
            1 => {
                self.step = Step::Count;
                self.sweep = self.pairs.count_touched(self.counting, out);
            }
            2 => self.mute(graph, out),
            _ => (self.step, (self.touched, self.sweep)) = (Step::Correct, self.pairs.take_work()),
        }
    }

    fn work(&mut self, _: &mut Present, out: &mut Vec<Message>) -> Option<usize> {
        if self.causes.is_empty() {
            let last = self.discounted.len().checked_sub(1)?;
            self.pairs.discount(&self.discounted.split_off(last.saturating_sub(AT_A_TIME)));
        } else {
            let some = Vec::from_iter(self.causes.drain(..AT_A_TIME.min(self.causes.len())));
            self.pairs.touch(&some, out);
        }
        Some(AT_A_TIME)
    }

    fn work_between_messages(
        &mut self,
        graph: &mut Present,
        out: &mut Vec<Message>,
    ) -> Option<usize> {
        let sent = out.len();
        self.muting.count_cuts(graph.epoch());
        if !self.corrections.is_empty() {
            self.correct(graph, out);
        } else if let Some(page) = self.changes.next() {
            graph.changes(page, |pair, delta, held| {
                out.push(
                    held.map_or(Message::Touched(pair, delta), |it| Message::Held(pair, delta, it)),
                );
            });
        } else if let Some(page) = self.uncounted.next() {
            graph.live_ends(page, |account, ends| out.push(Message::Degree(account, ends.into())));
        } else if let Some(changes) = self.keys.dormant.next_changes() {
            out.extend(changes.map(|it| Message::Dormant(it.0, it.1)));
        } else if self.step == Step::Gather {
            if self.pairs.tidy_dormant(out).is_none() {
                self.keys.work(graph.epoch(), |pair, more| out.push(Message::Keyed(pair, more)))?;
            }
        } else if let (account, ends @ [_, ..]) = (self.recheck.0, &self.recheck.1[..]) {
            let (rest, some) = ends.split_at(ends.len().saturating_sub(AT_A_TIME));
            let pair = |far: u64| (account.min(far), account.max(far));
            out.extend(some.iter().map(|&(far, held)| Message::Held(pair(far), 0, held)));
            self.recheck.1.truncate(rest.len());
        } else if let Some(account) = self.rechecks.pop() {
            let links = graph.ends(account).filter(|end| end.1 > 0 || end.1 == HELD_WHILE_CUT);
            self.recheck = (account, links.collect());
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
                pairs.iter().for_each(|&pair| self.forecast.note_lapse(pair));
                self.corrections.extend(pairs.into_iter().map(|pair| (pair, Reason::Lapsed)));
                self.correct(graph, out);
            }
        }
        Some(AT_A_TIME.max(out.len() - sent))
    }

    fn reads(message: &Message) -> Option<Reading> {
        match *message {
            Message::Touched((account, _), _)
            | Message::Keyed((account, _), _)
            | Message::Locate(Finding { pair: (_, account), .. }) => Some(Reading::Home(account)),
            Message::Read(_, Finding { pair, .. }) => Some(Reading::Sum(pair.0, pair.1)),
            _ => None,
        }
    }

    fn handle(&mut self, message: Message, graph: &mut Present, out: &mut Vec<Message>) {
        match message {
            Message::Sighted(pair, was_cut) => {
                let is_cut = was_cut || self.muting.is_muted(pair.0);
                graph.correct(pair, 0, if is_cut { HELD_WHILE_CUT } else { 1 });
                self.muting.add_links_ahead(pair.0, 1);
                out.extend((is_cut != was_cut).then_some(Message::SightedMuted(pair)));
            }
            Message::SightedMuted(pair) => {
                let mut records = self.pairs.records.write(graph.epoch(), std::iter::empty());
                let old = records.get(pair).expect("a new record does not lapse ahead");
                records.set(pair, Change { old, new: old.cut(true) }, out);
            }
            Message::AllSteps(_) => {
                self.upcoming.entry(graph.epoch()).or_default().take_all_steps(false, graph, out)
            }
            Message::Touched(pair, delta) => {
                Self::look_up(self.finding(pair, delta, 0), graph, out)
            }
            Message::Keyed(pair, more_keys) => {
                Self::look_up(Finding { more_keys, ..self.finding(pair, 0, 0) }, graph, out)
            }
            Message::Locate(it) => out.push(Self::to_home_of(it.pair.1, it, graph)),
            Message::Read(_, it) => {
                out.push(Message::Found(Finding { held: graph.sum(it.pair), ..it }))
            }
            Message::Held(pair, delta, held) => {
                out.push(Message::Found(self.finding(pair, delta, held)))
            }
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
            Message::RecheckAll(_, account) => {
                graph.ghosts_of(account, |worker| out.push(Message::RecheckAll(worker, account)));
                self.rechecks.push(account);
            }
            Message::Cut(account, is_cut) => {
                self.muting.note(graph.epoch(), account, Cut::AtAll, is_cut)
            }
            Message::Dormant(account, is_more) => {
                self.dormant_ends.iter().for_each(|it| it.count(account, is_more))
            }
            Message::Passing(account, is_more) => {
                self.muting.note(graph.epoch(), account, Cut::AndPassing, is_more);
            }
        }
    }

    fn needs_next_round(&self) -> bool {
        self.pairs.has_work() || self.muting.is_undecided()
    }
}

//! The event loop. It joins the world to those who act on it and those who check it, and does for
//! each node what the server does: hands it events, polls it, and carries out its effects.

use std::time::Duration;

use tidewater_cluster::ledger::Timestamp;
use tidewater_cluster::{Announcement, Effect, EngineHandle, NodeId, Reply};
use tidewater_dataflow::Epoch;

use super::audit::{Audit, note_if_rebuilt};
use super::clients::Clients;
use super::history::History;
use super::nemesis::{Moment, Nemesis};
use super::operator::{Forming, Operator};
use super::promise::{Promise, Verdict};
use super::random::{millis, seconds};
use super::scenario::{Scenario, Trace};
use super::stopwatch::Stopwatch;
use super::strangers;
use super::waits::Waits;
use super::world::{Event, FOR_GOOD, Input, Packet, World};

/// How often to look whether a wait is over.
pub const POLL_INTERVAL: Duration = millis(50);

/// How many polls in a row may ask for another at once, before the node is said to spin.
const MAX_SPINS: u32 = 1000;

pub struct Simulation {
    pub world: World,
    pub nemesis: Nemesis,
    pub operator: Operator,
    pub clients: Clients,
    pub history: History,
    pub audit: Audit,
    /// In a timed run, this takes the place of the clients, the history and the audit.
    pub stopwatch: Option<Stopwatch>,
    /// Present while the clients' waits are timed.
    pub waits: Option<Waits>,
}

impl Simulation {
    pub fn new(scenario: Scenario) -> Simulation {
        Simulation {
            nemesis: Nemesis::new(&scenario),
            operator: Operator::new(&scenario),
            clients: Clients::new(&scenario),
            history: History::new(&scenario),
            audit: Audit::default(),
            stopwatch: scenario.prices.map(|_| Stopwatch::default()),
            waits: None,
            world: World::new(scenario),
        }
    }

    pub fn now(&self) -> Duration {
        self.world.now()
    }

    pub fn run_for(&mut self, time: Duration) -> Verdict {
        let end = self.now() + time;
        while let Some(event) = self.world.next_event(end) {
            self.handle(event)?;
        }
        Ok(())
    }

    /// Runs until `is_done`, which must be within the [deadline](Scenario::deadline).
    pub fn wait(&mut self, what: &str, is_done: impl Fn(&Simulation) -> bool) -> Verdict {
        self.wait_until(self.now() + self.world.scenario.deadline(), what, is_done)
    }

    pub fn wait_until(
        &mut self,
        deadline: Duration,
        what: &str,
        is_done: impl Fn(&Simulation) -> bool,
    ) -> Verdict {
        self.wait_by(|_| deadline, what, is_done)
    }

    /// The same for a deadline that a new fault may put off.
    pub fn wait_by(
        &mut self,
        deadline: impl Fn(&Simulation) -> Duration,
        what: &str,
        is_done: impl Fn(&Simulation) -> bool,
    ) -> Verdict {
        while !is_done(self) {
            let deadline = deadline(self);
            let is_in_time = self.now() < deadline;
            Promise::Completion.require(is_in_time, || format!("waited in vain for {what}"))?;
            self.run_for(POLL_INTERVAL.min(deadline - self.now()))?;
        }
        self.world.log(format_args!("done waiting for {what}"));
        Ok(())
    }

    pub fn check_disks(&self) -> Verdict {
        self.audit.check_disks(&self.world)
    }

    fn handle(&mut self, event: Event) -> Verdict {
        let world = &mut self.world;
        match event {
            Event::Boot(node) => self.boot(node)?,
            Event::Input(node, process, input) => self.deliver(node, process, input),
            Event::Step(node) => self.step(node)?,
            Event::Resume(node) => self.resume(node)?,
            Event::Client(client, turn) => {
                self.clients.take_turn(
                    (client, turn),
                    world,
                    &mut self.history,
                    &mut self.operator,
                )?;
            }
            Event::ReadFolders => {
                self.operator.forming.read_folders(world, self.audit.has_seen_a_cluster())
            }
            Event::Form(folders) => Forming::ask_to_form(world, folders),
            Event::ChooseFault => {
                self.nemesis.choose_fault(world);
                self.operator.arranging.take_turn(world);
            }
            Event::Inject(fault) => {
                if self.nemesis.inject_if_allowed(world, *fault) {
                    self.check_disks()?;
                }
            }
            Event::Remark(remark) => strangers::repeat(*remark, world),
            Event::Upkeep => world.keep_up_sessions(),
            Event::Arrival(from, to, serial, packet) => {
                let sessions = world.sessions.as_mut().expect("this run has connections");
                if let Some(packet) = sessions.arrive(from, to, serial, packet) {
                    self.deliver(to, None, Input::Packet(from, packet));
                }
            }
            Event::Slice(end) => {
                if let Some((node, input)) = world.end_slice(end) {
                    self.deliver(node, None, input);
                }
            }
        }
        Ok(())
    }

    fn notice(&mut self, moment: Moment, id: NodeId) {
        self.nemesis.notice(&mut self.world, moment, id);
    }

    fn boot(&mut self, id: NodeId) -> Verdict {
        let installed = self.operator.install(&self.world, id);
        let refused =
            |error| Promise::Completion.broken(format!("node {id} will not start: {error}"));
        let started = self.world.boot(id, installed);
        if let Err(tidewater_cluster::StartError::Outdated(_)) = started {
            self.world.coverage.count("folders of a later format");
            self.world.crash(id, self.now() + millis(100));
        } else if started.map_err(refused)? {
            self.world.process(id).must_know = Some(self.history.unannounced());
            self.notice(Moment::Started, id);
            self.world.schedule_step(id);
        }
        Ok(())
    }

    fn deliver(&mut self, id: NodeId, only_for: Option<u32>, input: Input) {
        let world = &mut self.world;
        match &input {
            Input::Task(task) => world.trace(
                Trace::Everything,
                format_args!("node {id} runs a task of {} bytes", task.size()),
            ),
            _ => world.trace(Trace::Everything, format_args!("node {id} gets {input:?}")),
        }
        let now = world.now();
        if matches!(input, Input::Packet(from, _) if now < world.network.path(from, id).cut_until) {
            return;
        }
        let machine = &mut world.machines[id.index()];
        let is_current = only_for.is_none_or(|number| number == machine.starts);
        let Some(process) = machine.process.as_mut().filter(|_| is_current) else { return };
        let is_hung = matches!(input, Input::Disk(_) | Input::DiskProgress(_))
            && now < machine.disk.hung_until;
        let hangs_alone = matches!(input, Input::Disk(it) if machine.disk.is_hanging_on(it, now));
        if is_hung || hangs_alone || now < machine.paused_until {
            process.deferred.push(input);
            return;
        }
        let local = process.clock.read(now);
        let is_for_engine = matches!(input, Input::WorkersFree) && process.is_in_steps;
        process.has_news |= !is_for_engine && !matches!(input, Input::Packet(..));
        match input {
            Input::Packet(from, packet) => process.receive(from, packet, local),
            Input::Connected(connection, hello) => {
                process.node.connected(connection, &hello, local)
            }
            Input::Disk(request) => {
                let result = machine.disk.finish(request, now, &mut world.random);
                process.node.disk_done(request, result, local);
            }
            Input::Task(task) => process.node.task_done(task.run(), local),
            Input::DiskProgress(urgency) => process.node.disk_progressed(urgency, local),
            Input::LateUpload(bytes) => process.node.upload_is_late(bytes, local),
            Input::BackedUp(peer) => process.node.link_is_backed_up(peer, local),
            Input::WorkersFree => process.free_workers(),
            Input::Call(call) => {
                let change = self.operator.resizing.latest_change();
                let batch = |sequence| self.history.encode(sequence);
                let ticket = call.put_to(&mut process.node, batch, change, &world.scenario, local);
                process.calls.insert(ticket, call);
                self.waits.iter_mut().for_each(|it| it.begin(id, ticket, now));
            }
        }
        world.schedule_step(id);
    }

    fn resume(&mut self, id: NodeId) -> Verdict {
        let Some(process) = &mut self.world.machines[id.index()].process else { return Ok(()) };
        let deferred = std::mem::take(&mut process.deferred);
        // Its timers may fire before it reads what came meanwhile, or after.
        if self.world.random.bool() {
            self.step(id)?;
        }
        deferred.into_iter().for_each(|input| self.deliver(id, None, input));
        self.world.schedule_step(id);
        Ok(())
    }

    fn step(&mut self, id: NodeId) -> Verdict {
        let (now, machine) = (self.now(), &mut self.world.machines[id.index()]);
        let Some(process) = &mut machine.process else { return Ok(()) };
        process.next_step.take_if(|at| *at <= now);
        process.next_alarm.take_if(|at| *at <= now);
        if now < machine.paused_until {
            return Ok(());
        }
        let local = process.clock.read(now);
        self.world.run_engine(id, local);
        if self.world.process(id).wants_poll(local) {
            self.poll(id, local)?;
        }
        self.world.schedule_step(id);
        Ok(())
    }

    fn poll(&mut self, id: NodeId, local: Duration) -> Verdict {
        let disk = &self.world.machines[id.index()].disk;
        let room = if self.now() < disk.full_until { 0 } else { disk.room() };
        let stolen = self.world.scenario.hardware.stolen_from(id);
        let time = self.world.scenario.times_seen.is_some().then(|| Timestamp(0) + self.now());
        let process = self.world.process(id);
        time.into_iter().for_each(|time| process.node.set_clock(time, local));
        process.node.set_free_disk(room);
        process.node.set_stolen_time(stolen);
        let effects = process.node.poll(local);
        process.spins = if process.node.wake_at() <= local { process.spins + 1 } else { 0 };
        Promise::Completion.require(process.spins < MAX_SPINS, || format!("node {id} spins"))?;
        for effect in effects {
            self.carry_out(id, effect)?;
            // A node that has said stop is gone, and the rest of its effects with it.
            if !self.world.is_running(id) {
                return Ok(());
            }
        }
        match &mut self.stopwatch {
            Some(stopwatch) => stopwatch.look_at(&self.world, id),
            None => self.inspect(id)?,
        }
        Ok(())
    }

    fn carry_out(&mut self, id: NodeId, effect: Effect) -> Verdict {
        if let Some(stopwatch) = &mut self.stopwatch
            && matches!(effect, Effect::Answer { .. } | Effect::Announce { .. })
        {
            return stopwatch.hear(&mut self.world, id, effect);
        }
        match effect {
            Effect::Send { to, message, urgency } => {
                self.world.send(id, to, message.lane(urgency), Packet::Control(message))
            }
            Effect::Disk { id: request_id, request } => {
                self.world.use_disk(id, request_id, request)
            }
            Effect::Run(task) => self.world.run_task(id, task),
            Effect::Answer { ticket, result } => {
                if self.operator.arranging.answered(&mut self.world, id, ticket, result.is_ok()) {
                    return Ok(());
                }
                let call = self.world.process(id).calls.remove(&ticket);
                // The clients of a resumed process's old requests are long gone.
                if call.is_none() && self.world.machines[id.index()].is_resumed {
                    return Ok(());
                }
                let call = call.expect("each request is answered once");
                if let Some(waits) = &mut self.waits {
                    waits.end((id, ticket), (call.request, &result), self.world.now());
                }
                if let Ok(Reply::Acknowledged(_)) = result {
                    self.notice(Moment::Acknowledged, id);
                }
                self.clients.answered((id, call), result, &mut self.world, &mut self.history)?;
            }
            Effect::Announce { announcement, .. } => self.announced(id, announcement)?,
            Effect::Engine(engine) => self.set_engine(id, engine),
            Effect::Open(connection) => self.world.open(id, connection),
            Effect::DropQueued => self.world.sessions.iter_mut().for_each(|it| it.drop_queued(id)),
            Effect::Quarantine(why) if self.world.machines[id.index()].is_resumed => {
                self.world.log(format_args!("node {id} is exposed: {why}"));
                self.world.crash(id, self.now() + millis(100));
                let machine = &mut self.world.machines[id.index()];
                machine.is_resumed = false;
                machine.disk.quarantine_log();
            }
            Effect::Stop(why) | Effect::Quarantine(why) => self.stop(id, &why)?,
        }
        Ok(())
    }

    /// Takes an announcement as though a client were subscribed to every node.
    fn announced(&mut self, id: NodeId, announcement: Announcement) -> Verdict {
        let epoch = announcement.epoch;
        if self.history.record_announcement(announcement)? {
            self.world.log(format_args!("node {id} is first with {announcement:?}"));
            self.world.coverage.count("epochs");
            let is_early = epoch >= self.world.node(id).announcements().unannounced();
            self.world.coverage.add("early announcements", is_early.into());
            self.note_time_of_close(id, announcement);
            self.audit.check_bulk_load_is_saved(self.world.node(id).ledger().state(), epoch)?;
            self.notice(Moment::Announced, id);
        }
        let expected = self.world.process(id).unannounced.replace(epoch.next());
        self.history.check_order(id, epoch, expected.unwrap_or(Epoch(0)))
    }

    fn note_time_of_close(&mut self, id: NodeId, Announcement { epoch, .. }: Announcement) {
        let Some(seen) = self.world.scenario.times_seen.clone() else { return };
        let time = self.world.node(id).ledger().state().closed_at(epoch).map(|it| it.0);
        let workers = u64::from(self.world.scenario.config.workers);
        self.history.time_salts.insert(epoch, workers * time.unwrap_or(0) as u64);
        let seen = seen.lock().expect("no holder panics");
        let wrong = seen.get(&epoch).into_iter().flatten().filter(|&&it| it != time);
        self.world.coverage.add("wrong guesses", wrong.count() as u64);
    }

    fn set_engine(&mut self, id: NodeId, engine: Option<EngineHandle>) {
        if let Some(handle) = &engine {
            let is_restored = handle.engine.setup().first_epoch.0 > 0;
            let has_restarted = self.world.machines[id.index()].starts > 1;
            self.world.coverage.add("engines restored", is_restored.into());
            self.world.coverage.add("engines after a restart", has_restarted.into());
            self.notice(Moment::EngineStarted, id);
        }
        self.world.process(id).set_engine(engine);
    }

    /// Recovery needs no operator, so a node may give up only when its disk has failed it, or
    /// its build may not run.
    fn stop(&mut self, id: NodeId, why: &str) -> Verdict {
        let world = &mut self.world;
        world.log(format_args!("node {id} stops: {why}"));
        if why.contains("removed") && self.operator.resizing.has_removed(id) {
            world.coverage.count("stops on being removed");
            world.crash(id, FOR_GOOD);
            return Ok(());
        }
        let is_refused = why.contains("this cluster runs build") || why.contains("upgraded beyond");
        let has_builds = world.scenario.has_releases || world.scenario.faults.has_rollouts;
        let has_cause = why.contains("the sync failed") || (is_refused && has_builds);
        Promise::Completion.require(has_cause, || format!("node {id} gave up: {why}"))?;
        world.coverage.count(if is_refused { "builds refused" } else { "stops on a failed sync" });
        let until = world.now() + world.random.up_to(seconds(1));
        world.crash(id, until);
        Ok(())
    }

    /// Audits a node that has just been polled, and lets the operator and the nemesis react to it.
    fn inspect(&mut self, id: NodeId) -> Verdict {
        let Simulation { world, nemesis, operator, history, audit, .. } = self;
        audit.check_node(world, history, id)?;
        if audit.note_if_elected(world, id) {
            nemesis.notice(world, Moment::Elected, id);
        }
        if note_if_rebuilt(audit, world, id)? {
            nemesis.notice(world, Moment::Rebuilt, id);
        }
        let is_furthest = audit.compare_ledger(world, id)?;
        if !is_furthest {
            return Ok(());
        }
        if operator.resizing.follow(world, id) {
            Nemesis::wipe_initial_nodes(world);
        }
        if audit.advance(world, id)? {
            nemesis.notice(world, Moment::Sealed, id);
        }
        match &mut operator.rollouts {
            Some(rollouts) => rollouts.follow(world, history, id),
            None => operator.releases.follow(world, history, id),
        }
    }
}

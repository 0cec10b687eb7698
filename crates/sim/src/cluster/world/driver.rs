//! Does for each node what the server does: hands it events, polls it, and carries out its effects.

use std::time::Duration;

use tidewater_cluster::{
    DiskId, DiskRequest, Effect, EngineHandle, NodeId, StartError, Task, Urgency,
};

use super::machine::{Packet, Process};
use super::{Event, Input, Trace, World};
use crate::cluster::Bug;
use crate::cluster::dice::{millis, seconds};
use crate::cluster::faults::{FOR_GOOD, Moment};
use crate::cluster::promises::{Promise, Verdict};
use crate::cluster::resources::{Lane, Served, SliceEnd, Thread};

/// How many times as long a slow machine takes over everything.
const SLOWDOWN: u32 = 100;

/// How many polls in a row may ask for another at once, before the node is said to spin.
const MAX_SPINS: u32 = 1000;

impl World {
    pub(super) fn boot(&mut self, id: NodeId) -> Verdict {
        let (listed, current) = (self.ids_known_to(id), self.operator.used);
        let (build, release) = self.choose_release();
        let (now, machine) = (self.now(), &mut self.machines[id.index()]);
        if machine.process.is_some() || now < machine.down_until {
            return Ok(());
        }
        let mut start = |ids| {
            let mut config = self.scenario.config_of(id, ids);
            // A machine whose log has gone was rebuilt, with the configuration that it first had.
            let is_handed_out =
                self.scenario.edition >= 8 && self.scenario.bug != Some(Bug::OldConfiguration);
            config.ledger.committed =
                self.operator.committed.filter(|_| is_handed_out && machine.disk.has_log());
            config.ledger.build = build;
            Process::start(
                (&self.scenario, config, release.clone()),
                &machine.disk,
                now,
                &mut self.dice,
            )
        };
        let started = match start(listed) {
            // A damaged node that knows of no other asks for the current configuration.
            Err(StartError::Corrupt) => start(current),
            started => started,
        };
        let refused =
            |error| Promise::Completion.broken(format!("node {id} will not start: {error}"));
        let process = machine.process.insert(started.map_err(refused)?);
        process.owed = Some(self.history.unannounced());
        machine.starts += 1;
        self.tell(format_args!("node {id} starts"));
        self.notice(Moment::Started, id);
        self.schedule_step(id);
        Ok(())
    }

    /// Ends a machine's process as a loss of power would, and starts another at `until`.
    pub fn crash(&mut self, id: NodeId, until: Duration) {
        let machine = &mut self.machines[id.index()];
        if let Some(process) = machine.process.take() {
            self.coverage.add("fragments repaired", process.node.ledger().statistics().repaired);
            self.coverage.add("torn writes", machine.disk.crash(&mut self.dice));
            self.resources.iter_mut().for_each(|resources| resources.crash(id));
            // What it had just sent may never have left the machine.
            let (now, hardware) = (self.agenda.now(), &self.scenario.hardware);
            for peer in
                self.scenario.nodes().filter(|_| self.scenario.edition >= 3 && self.dice.bool())
            {
                let cut_until = &mut self.network.link(id, peer).cut_until;
                *cut_until = (now + hardware.latency + hardware.jitter).max(*cut_until);
            }
        }
        (machine.down_until, machine.paused_until) =
            (until.max(machine.down_until), Duration::ZERO);
        self.agenda.at(until, Event::Boot(id));
    }

    pub(super) fn deliver(&mut self, id: NodeId, only_for: Option<u32>, input: Input) -> Verdict {
        self.trace(Trace::Everything, format_args!("node {id} gets {input:?}"));
        let now = self.now();
        if matches!(input, Input::Packet(from, _) if now < self.network.link(from, id).cut_until) {
            return Ok(());
        }
        let machine = &mut self.machines[id.index()];
        let is_current = only_for.is_none_or(|number| number == machine.starts);
        let Some(process) = machine.process.as_mut().filter(|_| is_current) else { return Ok(()) };
        let is_hung = matches!(input, Input::Disk(_)) && now < machine.disk.hung_until;
        if is_hung || now < machine.paused_until {
            process.deferred.push(input);
            return Ok(());
        }
        let local = process.clock.read(now);
        process.has_news |= !matches!(input, Input::Packet(..));
        match input {
            Input::Packet(from, packet) => process.receive(from, packet, local),
            Input::Disk(request) => {
                let result = machine.disk.finish(request, now, &mut self.dice);
                process.node.disk_done(request, result, local);
            }
            Input::Task(task) => process.node.task_done(task.run(), local),
            Input::WorkersFree => process.are_workers_busy = false,
            Input::Call(call) => {
                let ticket = call.put_to(
                    &mut process.node,
                    (&self.history, &self.operator),
                    &self.scenario,
                    local,
                );
                process.calls.insert(ticket, call);
            }
        }
        self.schedule_step(id);
        Ok(())
    }

    pub(super) fn resume(&mut self, id: NodeId) -> Verdict {
        let Some(process) = &mut self.machines[id.index()].process else { return Ok(()) };
        let deferred = std::mem::take(&mut process.deferred);
        // Its timers may fire before it reads what came meanwhile, or after.
        if self.dice.bool() {
            self.step(id)?;
        }
        deferred.into_iter().try_for_each(|input| self.deliver(id, None, input))?;
        self.schedule_step(id);
        Ok(())
    }

    /// How long something that normally takes up to `most` takes on this machine now.
    fn time_for(&mut self, id: NodeId, most: Duration) -> Duration {
        let is_slow = self.now() < self.machines[id.index()].slow_until;
        self.dice.up_to(if is_slow { (most * SLOWDOWN).min(seconds(2)) } else { most })
    }

    /// Puts the process's next step on the agenda. Whatever arrives before then shares that step.
    pub fn schedule_step(&mut self, id: NodeId) {
        let soon = self.now() + self.time_for(id, self.scenario.hardware.step_time);
        let Some(process) = &mut self.machines[id.index()].process else { return };
        if process.next_step.is_some() {
            return;
        }
        if process.is_busy() {
            process.next_step = Some(soon);
            return self.agenda.at(soon, Event::Step(id));
        }
        let alarm = process.wake_at().max(soon);
        if process.next_alarm.is_none_or(|set| alarm < set) {
            process.next_alarm = Some(alarm);
            self.agenda.at(alarm, Event::Step(id));
        }
    }

    pub(super) fn step(&mut self, id: NodeId) -> Verdict {
        let (now, machine) = (self.now(), &mut self.machines[id.index()]);
        let Some(process) = &mut machine.process else { return Ok(()) };
        process.next_step.take_if(|at| *at <= now);
        process.next_alarm.take_if(|at| *at <= now);
        if now < machine.paused_until {
            return Ok(());
        }
        let local = process.clock.read(now);
        let packets = process.run_engine(self.dice.u32(1..=8), local);
        let wants_poll = process.wants_poll(local);
        if let Some((resources, bytes)) = self.resources.as_mut().zip(process.take_handled_bytes())
        {
            process.are_workers_busy = true;
            resources.handle_records(id, bytes, Input::WorkersFree);
        }
        packets.into_iter().for_each(|(to, packet)| self.send(id, to, packet, None));
        if wants_poll {
            self.poll(id, local)?;
        }
        self.schedule_step(id);
        Ok(())
    }

    fn poll(&mut self, id: NodeId, local: Duration) -> Verdict {
        let (now, machine) = (self.now(), &mut self.machines[id.index()]);
        let Some(process) = &mut machine.process else { return Ok(()) };
        process.node.set_free_disk(if now < machine.disk.full_until { 0 } else { 1 << 40 });
        process.node.set_stolen_time(if self.scenario.hardware.starved == Some(id) {
            70
        } else {
            0
        });
        let effects = process.node.poll(local);
        process.spins = if process.node.wake_at() <= local { process.spins + 1 } else { 0 };
        Promise::Completion.require(process.spins < MAX_SPINS, || format!("node {id} spins"))?;
        for effect in effects {
            // A node that has said stop is gone, and the rest of its effects with it.
            if self.machines[id.index()].process.is_some() {
                self.carry_out(id, effect)?;
            }
        }
        self.inspect(id)
    }

    fn carry_out(&mut self, id: NodeId, effect: Effect) -> Verdict {
        match effect {
            Effect::Send { to, message, urgency } => {
                self.send(id, to, Packet::Control(message), Some(urgency))
            }
            Effect::Disk { id: request_id, request } => self.use_disk(id, request_id, request),
            Effect::Run(task) => self.run_task(id, task),
            Effect::Answer { ticket, result } => {
                let call = self.process(id).calls.remove(&ticket);
                self.answered(id, call.expect("each request is answered once"), result)?;
            }
            Effect::Announce { announcement, .. } => self.announced(id, announcement)?,
            Effect::Engine(seated) => self.seat(id, seated),
            Effect::Stop(why) | Effect::Quarantine(why) => self.stop(id, &why)?,
        }
        Ok(())
    }

    pub fn process(&mut self, id: NodeId) -> &mut Process {
        self.machines[id.index()].process.as_mut().expect("the node is running")
    }

    fn use_disk(&mut self, id: NodeId, request_id: DiskId, request: DiskRequest) {
        let disk = &mut self.machines[id.index()].disk;
        if let Some(resources) = &mut self.resources {
            resources.use_disk(id, (request_id, &request), disk.size_of(&request));
        }
        disk.begin(request_id, request);
        if self.resources.is_none() {
            self.sync(id, request_id);
        }
    }

    fn sync(&mut self, id: NodeId, request: DiskId) {
        let least = self.machines[id.index()].disk.delay(request, self.now());
        self.later(id, least, self.scenario.hardware.disk_time, Input::Disk(request));
    }

    fn run_task(&mut self, id: NodeId, task: Task) {
        let Some(resources) = &mut self.resources else {
            let most = 4 * self.scenario.hardware.step_time;
            return self.later(id, Duration::ZERO, most, Input::Task(task.into()));
        };
        let thread = match task.urgency() {
            Urgency::Urgent => Thread::UrgentTasks,
            Urgency::Bulk => Thread::BackgroundTasks,
        };
        resources.run_task(id, thread, task.size(), Input::Task(task.into()));
    }

    pub(super) fn end_slice(&mut self, end: SliceEnd) -> Verdict {
        match self.resources().end_slice(end) {
            Some(Served::Packet(from, to, packet)) => self.propagate(from, to, packet),
            Some(Served::Input(id, input)) => self.deliver(id, None, input)?,
            Some(Served::Disk(id, requests)) => {
                requests.into_iter().for_each(|it| self.sync(id, it))
            }
            None => {}
        }
        Ok(())
    }

    fn later(&mut self, id: NodeId, least: Duration, most: Duration, input: Input) {
        // Now and then a thread is descheduled, or a sync waits behind another.
        let most = if self.dice.one_in(500) { millis(200) } else { most };
        let delay = least + self.time_for(id, most);
        self.agenda.after(delay, Event::Input(id, Some(self.machines[id.index()].starts), input));
    }

    /// Only a node's own messages have an urgency. Its engine's packets have a lane to themselves.
    fn send(&mut self, from: NodeId, to: NodeId, packet: Packet, urgency: Option<Urgency>) {
        assert_ne!(from, to, "a node never sends to itself");
        if let Some(meter) = &mut self.meter {
            meter.count(from, to, &packet);
        }
        let Some(resources) = &mut self.resources else { return self.propagate(from, to, packet) };
        let is_cut = self.agenda.now() < self.network.link(from, to).cut_until;
        if !is_cut && self.machines[to.index()].process.is_some() {
            let bytes = packet.size();
            let lane = urgency.map_or(Lane::Dataflow, |urgency| Lane::of_message(bytes, urgency));
            resources.send(from, to, lane, bytes, packet);
        }
    }

    fn propagate(&mut self, from: NodeId, to: NodeId, packet: Packet) {
        let Some(arrival) = self.network.arrival(from, to, self.agenda.now()) else { return };
        if let Some(delay) = self.network.echo() {
            self.agenda
                .at(arrival + delay, Event::Input(to, None, Input::Packet(from, packet.clone())));
        }
        self.agenda.at(arrival, Event::Input(to, None, Input::Packet(from, packet)));
    }

    fn seat(&mut self, id: NodeId, seated: Option<EngineHandle>) {
        if let Some(seated) = &seated {
            if seated.engine.setup().first_epoch.0 > 0 {
                self.coverage.count("seats restored");
            }
            if self.machines[id.index()].starts > 1 {
                self.coverage.count("seats after a restart");
            }
            self.notice(Moment::Seated, id);
        }
        self.process(id).take_seat(seated);
    }

    /// Recovery needs no operator, so a node may give up only when its disk has failed it, or
    /// its build may not run.
    fn stop(&mut self, id: NodeId, why: &str) -> Verdict {
        self.tell(format_args!("node {id} stops: {why}"));
        if why.contains("removed") && self.operator.removed.contains(&id) {
            self.coverage.count("stops on being removed");
            self.crash(id, FOR_GOOD);
            return Ok(());
        }
        let is_refused = why.contains("this cluster runs build");
        let has_cause =
            why.contains("the sync failed") || (is_refused && self.scenario.has_releases);
        Promise::Completion.require(has_cause, || format!("node {id} gave up: {why}"))?;
        self.coverage.count(if is_refused { "builds refused" } else { "stops on a failed sync" });
        let until = self.now() + self.dice.up_to(seconds(1));
        self.crash(id, until);
        Ok(())
    }
}

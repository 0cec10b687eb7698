//! One device of finite speed, shared fairly between flows of work.
//!
//! A flow is a connection or a thread. Its jobs are served in order, and the flows that have jobs
//! waiting share the device in proportion to their weights. The device is never idle while a job
//! waits.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A job is served in slices of at most this long, so that a short job never waits for the whole
/// of a long one in another flow, and a change of speed takes effect at once.
const SLICES_PER_SECOND: u64 = 200;

/// Names a flow, and gives its share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flow {
    pub id: u32,
    pub weight: u64,
    /// Whether it goes on whatever the load, so that its time says nothing of useful work.
    pub is_routine: bool,
}

impl Flow {
    pub fn new(id: u32) -> Flow {
        Flow { id, weight: 1, is_routine: false }
    }
}

struct Backlog<Job> {
    /// Each with the units of work that it still needs.
    jobs: VecDeque<(u64, Job)>,
    /// The service that the flow has had, divided by its weight.
    virtual_time: u64,
}

enum State<Job> {
    Idle,
    /// A slice is being served. It holds the job if it is that job's last.
    Serving(Option<Job>),
}

pub struct FairQueue<Job> {
    /// Units of work a second.
    pub speed: u64,
    backlogs: BTreeMap<Flow, Backlog<Job>>,
    virtual_time: u64,
    state: State<Job>,
    busy_for: Duration,
}

impl<Job> FairQueue<Job> {
    pub fn new(speed: u64) -> Self {
        let (backlogs, virtual_time, busy_for) = Default::default();
        FairQueue { speed, backlogs, virtual_time, state: State::Idle, busy_for }
    }

    pub fn push(&mut self, flow: Flow, work: u64, job: Job) {
        let idle = || Backlog { jobs: VecDeque::new(), virtual_time: 0 };
        let backlog = self.backlogs.entry(flow).or_insert_with(idle);
        if backlog.jobs.is_empty() {
            // A flow earns no credit while it is idle.
            backlog.virtual_time = backlog.virtual_time.max(self.virtual_time);
        }
        backlog.jobs.push_back((work, job));
    }

    /// If the device is idle and a job waits, begins a slice, and returns how long it will take.
    pub fn start_slice(&mut self) -> Option<Duration> {
        let State::Idle = self.state else { return None };
        let longest = self.speed.div_ceil(SLICES_PER_SECOND);
        let candidates = self.backlogs.iter_mut().filter_map(|(flow, backlog)| {
            let slice = backlog.jobs.front()?.0.min(longest);
            Some((backlog.virtual_time + slice / flow.weight, slice, flow, backlog))
        });
        let (ends_at, slice, flow, backlog) = candidates.min_by_key(|&(ends_at, ..)| ends_at)?;
        self.virtual_time = self.virtual_time.max(backlog.virtual_time);
        backlog.virtual_time = ends_at;
        backlog.jobs[0].0 -= slice;
        let finished = backlog.jobs.pop_front_if(|(left, _)| *left == 0);
        self.state = State::Serving(finished.map(|(_, job)| job));
        let takes = Duration::from_nanos(slice * 1_000_000_000 / self.speed);
        self.busy_for += if flow.is_routine { Duration::ZERO } else { takes };
        Some(takes)
    }

    /// Ends the slice that was begun, and returns its job if that is now done.
    pub fn end_slice(&mut self) -> Option<Job> {
        match std::mem::replace(&mut self.state, State::Idle) {
            State::Serving(job) => job,
            State::Idle => None,
        }
    }

    /// Drops every job that is not to be kept.
    pub fn retain(&mut self, keep: impl Fn(&Job) -> bool) {
        self.backlogs.values_mut().for_each(|it| it.jobs.retain(|(_, job)| keep(job)));
        if let State::Serving(job) = &mut self.state {
            job.take_if(|job| !keep(job));
        }
    }

    /// For how long the device has been busy, other than with routine, since this was last called.
    pub fn take_busy_time(&mut self) -> Duration {
        std::mem::take(&mut self.busy_for)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When each job ends, in milliseconds, on a device that does one unit in each.
    fn ends(jobs: &[(u32, u64, u64)]) -> Vec<u128> {
        let (mut queue, mut now) = (FairQueue::new(1000), Duration::ZERO);
        let mut ends = vec![0; jobs.len()];
        for (index, &(id, weight, work)) in jobs.iter().enumerate() {
            queue.push(Flow { weight, ..Flow::new(id) }, work, index);
        }
        while let Some(takes) = queue.start_slice() {
            now += takes;
            queue.end_slice().into_iter().for_each(|index| ends[index] = now.as_millis());
        }
        ends
    }

    #[test]
    fn a_short_job_waits_for_its_own_flow_and_for_no_other() {
        assert_eq!(ends(&[(0, 1, 1000), (0, 1, 1), (1, 1, 1)]), [1001, 1002, 1]);
    }

    #[test]
    fn flows_share_the_device_by_weight() {
        assert_eq!(ends(&[(0, 1, 1000), (1, 5, 1000)]), [2000, 1200]);
    }
}

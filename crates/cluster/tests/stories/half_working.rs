//! One direction of a TCP connection whose link only half works.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_cluster::Lane;

/// How often the world, and each connection in it, takes a step.
pub const STEP: Duration = Duration::from_millis(2);
pub const SEGMENT_BYTES: usize = 1448;
const FIRST_TIMEOUT: Duration = Duration::from_millis(200);
const LONGEST_TIMEOUT: Duration = Duration::from_millis(3200);

#[derive(Clone, Copy)]
pub enum Flaw {
    /// So many segments in a hundred are lost. Each is sent again, and holds up all that is behind it.
    Loses(u64),
    /// The connection breaks whenever it has carried so many bytes, and is made again at once.
    BreaksAfter(usize),
    /// It carries so many megabits a second, and loses nothing.
    Carries(u64),
}

pub struct Connection<Message> {
    flaw: Flaw,
    /// The most urgent lane first. Each message has the number of its bytes that are still to be sent.
    lanes: [VecDeque<(usize, Message)>; Lane::ALL.len()],
    carried: usize,
    resend_at: Duration,
    timeout: Duration,
    random: u64,
}

/// What a connection has done in one step.
pub struct Step<Message> {
    pub arrived: Vec<Message>,
    pub sent: u64,
    pub lost: u64,
    pub has_broken: bool,
}

impl<Message> Connection<Message> {
    pub fn new(flaw: Flaw, seed: u64) -> Self {
        let (lanes, carried, resend_at) = Default::default();
        Connection { flaw, lanes, carried, resend_at, timeout: FIRST_TIMEOUT, random: seed }
    }

    pub fn send(&mut self, lane: Lane, bytes: usize, message: Message) {
        self.lanes[lane as usize].push_back((bytes, message));
    }

    pub fn step(&mut self, now: Duration) -> Step<Message> {
        let mut step = Step { arrived: Vec::new(), sent: 0, lost: 0, has_broken: false };
        while now >= self.resend_at && self.lanes.iter().any(|lane| !lane.is_empty()) {
            self.random = xxhash_rust::xxh3::xxh3_64(&self.random.to_le_bytes());
            step.sent += 1;
            match self.flaw {
                Flaw::Loses(percent) if self.random % 100 < percent => {
                    step.lost += 1;
                    self.resend_at = now + self.timeout;
                    self.timeout = LONGEST_TIMEOUT.min(2 * self.timeout);
                }
                Flaw::BreaksAfter(bytes) if self.carried >= bytes => {
                    (*self, step.has_broken) = (Connection::new(self.flaw, self.random), true);
                }
                Flaw::Carries(megabits) => {
                    let takes = Duration::from_nanos(8000 * SEGMENT_BYTES as u64 / megabits);
                    self.resend_at = self.resend_at.max(now.saturating_sub(STEP)) + takes;
                    self.carry_a_segment(&mut step.arrived);
                }
                _ => {
                    self.timeout = FIRST_TIMEOUT;
                    self.carry_a_segment(&mut step.arrived);
                }
            }
        }
        step
    }

    fn carry_a_segment(&mut self, arrived: &mut Vec<Message>) {
        let mut room = SEGMENT_BYTES;
        for lane in &mut self.lanes {
            while let Some((left, _)) = lane.front_mut().filter(|_| room > 0) {
                let bytes = room.min(*left);
                (room, *left, self.carried) = (room - bytes, *left - bytes, self.carried + bytes);
                arrived.extend(lane.pop_front_if(|(left, _)| *left == 0).map(|(_, it)| it));
            }
        }
    }
}

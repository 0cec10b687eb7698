//! The merge against a model of a topic that is written to in the middle of every poll.

use fastrand::Rng;

use super::{Queue, cut};
use crate::record::Record;

const MOST: usize = 40;

/// Each record is acknowledged before the next is made, so its number is its place in the true order.
struct Model {
    dice: Rng,
    time_of: fn(usize) -> i64,
    written: usize,
    partitions: Vec<Vec<usize>>,
    queues: Vec<Queue>,
    taken: Vec<usize>,
    polls: u64,
}

impl Model {
    fn new(seed: u64, time_of: fn(usize) -> i64) -> Self {
        let (dice, partitions) = (Rng::with_seed(seed), vec![Vec::new(); 2]);
        Self {
            dice,
            time_of,
            written: 0,
            partitions,
            queues: Vec::new(),
            taken: Vec::new(),
            polls: 0,
        }
    }

    fn write(&mut self, most: usize) {
        for _ in 0..self.dice.usize(..=most) {
            if self.dice.usize(..200) == 0 {
                self.partitions.push(Vec::new());
            }
            let busiest = self.dice.usize(..self.partitions.len());
            self.partitions[self.dice.usize(..=busiest)].push(self.written);
            self.written += 1;
        }
    }

    fn poll(&mut self, traffic: usize) {
        self.polls += 1;
        self.queues.resize_with(self.partitions.len(), Queue::default);
        for index in 0..self.queues.len() {
            self.queues[index].note_end(self.partitions[index].len() as i64, self.polls);
            self.write(traffic);
            let queue = &mut self.queues[index];
            if queue.wants_more(MOST / self.partitions.len()) {
                let unread = self.partitions[index].iter().zip(0..).skip(queue.next() as usize);
                let fetched =
                    unread.map(|(&number, offset)| Record::at(offset, (self.time_of)(number)));
                queue.extend(fetched.take(self.dice.usize(10..60)).collect(), self.polls);
            }
        }
        let counts = cut(&mut Vec::from_iter(&mut self.queues), self.polls, MOST);
        assert!(counts.iter().sum::<usize>() <= MOST);
        for ((queue, numbers), count) in self.queues.iter_mut().zip(&self.partitions).zip(counts) {
            let first = queue.next() as usize - queue.records().count();
            self.taken.extend(&numbers[first..first + count]);
            queue.skip_to((first + count) as i64);
        }
        self.taken.sort_unstable();
    }

    fn has_taken_the_first(&self, count: usize) -> bool {
        self.taken.iter().copied().take(count).eq(0..count)
    }
}

#[test]
fn every_batch_ends_at_a_state_that_the_topic_was_in() {
    for seed in 0..200 {
        let mut model = Model::new(seed, |number| number as i64 / 3);
        model.write(500);
        for traffic in [2; 60].into_iter().chain([0; 30]) {
            model.poll(traffic);
            assert!(model.has_taken_the_first(model.taken.len()), "seed {seed}");
        }
        assert_eq!(model.taken.len(), model.written, "seed {seed}");
    }
}

#[test]
fn no_timestamps_keep_a_record_waiting_while_others_keep_coming() {
    let clocks: [fn(usize) -> i64; _] = [
        |_| -1,
        |_| i64::MIN,
        |number| if number == 7 { i64::MAX } else { number as i64 },
        |number| if number % 50 == 7 { i64::MAX } else { number as i64 },
        |number| number as i64 + number as i64 % 2 * 3_600_000,
    ];
    for (index, clock) in clocks.into_iter().enumerate() {
        for seed in 0..40 {
            let mut model = Model::new(seed, clock);
            model.write(500);
            (0..60).for_each(|_| model.poll(2));
            let written = model.written;
            (0..30).for_each(|_| model.poll(2));
            assert!(model.has_taken_the_first(written), "clock {index}, seed {seed}");
        }
    }
}

#[test]
fn a_record_waits_four_polls_for_another_with_its_timestamp() {
    let mut queue = Queue::default();
    let taken = (1..=6).map(|poll| {
        if poll == 1 || poll == 5 {
            queue.note_end(queue.next() + 1, poll);
            queue.extend(vec![Record::at(queue.next(), 7)], poll);
        }
        cut(&mut [&mut queue], poll, MOST)[0]
    });
    assert_eq!(Vec::from_iter(taken), [0, 0, 0, 0, 0, 2]);
}

#[test]
fn no_link_passes_an_unlink_of_its_millisecond_though_they_fill_several_batches() {
    let (mut links, mut unlinks) = (Queue::default(), Queue { leads: true, ..Queue::default() });
    [&mut links, &mut unlinks].iter_mut().for_each(|it| it.note_end(100, 1));
    links.extend(Vec::from_iter((0..100).map(|it| Record::at(it, 7))), 1);
    let mut taken = [0; 2];
    for poll in 1..100 {
        let next = unlinks.next();
        unlinks.extend(Vec::from_iter((next..100).take(3).map(|it| Record::at(it, 7))), poll);
        let counts = cut(&mut [&mut links, &mut unlinks], poll, MOST);
        taken =
            [taken[0] + links.take(counts[0]).0.len(), taken[1] + unlinks.take(counts[1]).0.len()];
        assert!(taken[0] == 0 || taken[1] == 100);
    }
    assert_eq!(taken, [100; 2]);
}

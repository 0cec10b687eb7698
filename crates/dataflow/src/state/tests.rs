//! A worker's states against a plain model, through cuts, saves and restores in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use fastrand::Rng;

use super::chunk::{Edit, for_each_section};
use super::*;
use crate::{Epoch, Router, SecretHasher, SegmentSet, WorkerId};

/// The second has [`APPENDS`].
const NAMES: [&str; 2] = ["plain", "logged"];

/// Bytes that mostly grow. Its log is what has been appended.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Text {
    bytes: Vec<u8>,
    log: OperationLog,
    #[borsh(skip)]
    len_at_cut: usize,
}

const APPENDS: Operations<Text> = Operations {
    log: |text| &mut text.log,
    begin: |text| text.len_at_cut = text.bytes.len(),
    finish: |text| text.log.record(|log| log.extend(&text.bytes[text.len_at_cut..])),
    redo: |text, log| std::io::Write::write_all(&mut text.bytes, log),
    fingerprint: |text| text.bytes.len() as u64,
};

fn text(bytes: Vec<u8>) -> Text {
    Text { bytes, ..Text::default() }
}

/// By state and key.
type Model = BTreeMap<(usize, u16), Vec<u8>>;

struct Worker {
    cuts: Arc<Cuts>,
    states: States,
    maps: [State<u16, Text>; 2],
}

#[derive(Clone)]
struct Chunk {
    bytes: Bytes,
    segments: SegmentSet,
    change_bytes: usize,
    last: bool,
}

impl Worker {
    fn new(first_epoch: u64) -> Self {
        Self::of_build(first_epoch, 0, APPENDS)
    }

    fn of_build(first_epoch: u64, hashing: u64, operations: Operations<Text>) -> Self {
        let (cuts, mut states) = (Arc::new(Cuts::new(Epoch(first_epoch))), States::default());
        let [plain, logged] = NAMES.map(|name| {
            let (placement, router) = (Placement::ByKey, Router::new(1, 1));
            let ownership = Ownership { name: name.into(), placement, router, worker: WorkerId(0) };
            let hasher = SecretHasher::new(hashing, 2).salted(&name);
            let state = State::new(hasher, ownership, Packing::plain(), cuts.clone());
            states.insert(name, state.clone());
            state
        });
        Self { cuts, states, maps: [plain, logged.with_operations(operations)] }
    }

    /// Has so many keys of so many bytes in each state, and has been saved in full at epoch 0.
    fn saved(keys: u16, bytes: usize) -> (Self, Vec<Chunk>) {
        let worker = Self::new(0);
        for map in &worker.maps {
            (0..keys).for_each(|key| _ = map.lock().insert(key, text(vec![1; bytes])));
        }
        worker.cuts.make(Cut::full(Epoch(0)));
        let mut chunks = Vec::new();
        while !chunks.push_mut(worker.save(0, 64 << 10).unwrap()).last {}
        (worker, chunks)
    }

    fn save(&self, epoch: u64, max_bytes: usize) -> Option<Chunk> {
        match self.states.save(Epoch(epoch), max_bytes) {
            Saved::Chunk { bytes, last, segments, change_bytes } => {
                Some(Chunk { bytes, segments, change_bytes, last })
            }
            _ => None,
        }
    }

    /// Cuts and saves an increment that has no images.
    fn increment(&self, since: u64, epoch: u64) -> Option<Chunk> {
        let increment = Some(Increment { since: Epoch(since), images: SegmentSet::NONE });
        self.cuts.make(Cut { epoch: Epoch(epoch), increment });
        self.save(epoch, 1 << 20).inspect(|chunk| assert!(chunk.last))
    }

    fn restore(self, chain: &[Chunk]) -> Result<Self, RestoreError> {
        chain.iter().try_for_each(|chunk| self.states.restore(&chunk.bytes, chunk.segments))?;
        self.cuts.start();
        Ok(self)
    }

    fn contents(&self) -> Model {
        let mut contents = Model::new();
        for (state, map) in self.maps.iter().enumerate() {
            contents.extend(map.lock().iter().map(|(key, it)| ((state, *key), it.bytes.clone())));
        }
        contents
    }
}

/// The state, key and segment of each item.
fn items_of(chunk: &Chunk) -> Vec<((usize, u16), usize)> {
    let mut found = Vec::new();
    for_each_section(&chunk.bytes, SegmentSet::ALL, |name, mut section| {
        let (state, mut entries) = (usize::from(name == NAMES[1]), Vec::new());
        while !section.items.is_empty() {
            match Edit::read(&mut section.items)? {
                Some((key, _)) => entries.push((key, Text::default())),
                None => Packing::plain().read_run(&mut section.items, &mut entries)?,
            }
        }
        found.extend(entries.iter().map(|(key, _)| ((state, *key), section.segment.unwrap())));
        std::io::Result::Ok(())
    })
    .unwrap();
    found
}

/// One worker's life, with a ledger's part played by `chain`.
struct Story {
    random: Rng,
    keys: u16,
    worker: Worker,
    model: Model,
    /// The keys that have been written to since the last cut or restore.
    touched: BTreeSet<(usize, u16)>,
    epoch: u64,
    pending: Option<Pending>,
    sealed: Option<(u64, Model)>,
    chain: Vec<Chunk>,
    /// Whether the worker is bound to be able to save an increment.
    may_extend: bool,
    increments: usize,
}

struct Pending {
    cut: Cut,
    model: Model,
    touched: BTreeSet<(usize, u16)>,
    must_succeed: bool,
    chunks: Vec<Chunk>,
}

impl Story {
    fn step(&mut self) {
        match (self.random.u8(..64), self.pending.is_some()) {
            (0, _) => self.restart(),
            (1, true) => self.end_cut(),
            (1, false) => {
                self.worker.cuts.forget_changes();
                self.may_extend = false;
            }
            (..32, true) => self.save_a_chunk(),
            (..20, false) => self.cut(),
            // A map cannot tell a read that writes from an operator, so changes come at any moment.
            _ => (0..self.random.u8(..20)).for_each(|_| self.change()),
        }
    }

    fn change(&mut self) {
        let Self { random, model, .. } = self;
        let (state, key, other) = (random.usize(..2), random.u16(..self.keys), random.u16(..8));
        let (mut map, at) = (self.worker.maps[state].lock(), (state, key));
        // Some are so large that a segment takes several turns of the lock.
        let bytes = vec![random.u8(..); if random.u8(..100) == 0 { 40_000 } else { 3 }];
        self.touched.insert(at);
        match (random.u8(..10), map.get(&key).is_some()) {
            (0 | 1, _) => assert_eq!(map.remove(&key).map(|it| it.bytes), model.remove(&at)),
            (2, _) => {
                let old = map.insert(key, text(bytes.clone()));
                assert_eq!(old.map(|it| it.bytes), model.insert(at, bytes));
            }
            (3, true) => {
                let value = map.get_mut(&key).unwrap();
                value.log.give_up();
                value.bytes.reverse();
                model.get_mut(&at).unwrap().reverse();
            }
            (4, true) if key != other && map.contains_key(&other) => {
                let first = std::mem::take(map.get_mut(&key).unwrap());
                let second = std::mem::replace(map.get_mut(&other).unwrap(), first);
                *map.get_mut(&key).unwrap() = second;
                let second = model.insert((state, other), model[&at].clone()).unwrap();
                model.insert(at, second);
                self.touched.insert((state, other));
            }
            (5, _) => _ = map.get_mut(&key),
            _ => {
                map.get_or_insert_with(key, Text::default).bytes.extend(&bytes);
                model.entry(at).or_default().extend(bytes);
            }
        }
        assert_eq!(map.get(&key).map(|it| &it.bytes), model.get(&at));
        assert_eq!(map.len(), model.range((state, 0)..(state + 1, 0)).count());
    }

    /// It asks for increments that no ledger would, which must be refused or else be right.
    fn cut(&mut self) {
        self.epoch += 1;
        let count = self.random.usize(..=128) >> self.random.u8(..8);
        let images = SegmentSet::wrapping(self.random.usize(..128), count);
        let since = self.sealed.as_ref().filter(|_| self.may_extend || self.random.bool());
        let increment = since.map(|&(since, _)| Increment { since: Epoch(since), images });
        let cut = Cut { epoch: Epoch(self.epoch), increment };
        self.worker.cuts.make(cut);
        self.pending = Some(Pending {
            cut,
            model: self.model.clone(),
            touched: std::mem::take(&mut self.touched),
            must_succeed: std::mem::take(&mut self.may_extend) || increment.is_none(),
            chunks: Vec::new(),
        });
    }

    fn save_a_chunk(&mut self) {
        let pending = self.pending.as_mut().unwrap();
        match self.worker.save(self.epoch, 1 << self.random.u8(..20)) {
            Some(chunk) => {
                if pending.chunks.push_mut(chunk).last {
                    self.seal();
                }
            }
            None => {
                assert!(!pending.must_succeed);
                self.end_cut();
            }
        }
    }

    fn seal(&mut self) {
        let Pending { cut, model, touched, mut chunks, .. } = self.pending.take().unwrap();
        let mut written = BTreeSet::new();
        for chunk in &chunks {
            let mut segments = SegmentSet::NONE;
            for (key, segment) in items_of(chunk) {
                assert!(written.insert(key), "{key:?} is written twice");
                assert!(cut.images().contains(segment) || touched.contains(&key));
                segments.insert(segment);
            }
            let changes = Saved::bytes_by_state(&chunk.bytes, segments.without(cut.images()));
            let change_bytes = changes.unwrap().values().sum();
            assert_eq!((chunk.segments, chunk.change_bytes), (segments, change_bytes));
        }
        self.random.shuffle(&mut chunks);
        self.chain.iter_mut().for_each(|it| it.segments = it.segments.without(cut.images()));
        self.chain.extend(chunks);
        self.chain.retain(|chunk| !chunk.segments.is_empty());
        assert!(Worker::new(0).restore(&self.chain).unwrap().contents() == model);
        (self.sealed, self.may_extend) = (Some((self.epoch, model)), true);
        self.increments += usize::from(cut.increment.is_some());
        self.end_cut();
    }

    fn end_cut(&mut self) {
        self.pending = None;
        if self.random.u8(..4) > 0 {
            self.worker.cuts.abandon();
        }
    }

    fn restart(&mut self) {
        let Some((epoch, model)) = self.sealed.clone() else { return };
        self.worker = Worker::new(epoch + 1).restore(&self.chain).unwrap();
        (self.epoch, self.model, self.pending, self.may_extend) = (epoch, model, None, true);
        self.touched.clear();
    }
}

#[test]
fn a_chain_restores_the_entries_of_its_last_cut_whatever_happened_before_and_meanwhile() {
    let mut increments = 0;
    for seed in 0..256 {
        println!("seed {seed}");
        let mut story = Story {
            random: Rng::with_seed(seed),
            keys: [8, 60, 1500][seed as usize % 3],
            worker: Worker::new(0),
            model: Model::new(),
            touched: BTreeSet::new(),
            epoch: 0,
            pending: None,
            sealed: None,
            chain: Vec::new(),
            may_extend: false,
            increments: 0,
        };
        (0..story.keys).for_each(|_| story.change());
        (0..300).for_each(|_| story.step());
        increments += story.increments;
    }
    assert!(increments > 3000, "only {increments} increments were sealed");
}

#[test]
fn an_increment_holds_only_what_has_changed() {
    let (worker, _) = Worker::saved(1000, 1000);
    assert_eq!(worker.increment(0, 1).unwrap().bytes.len(), 16);

    for key in 1000..2000 {
        worker.maps[0].lock().insert(key, Text::default());
        worker.maps[0].lock().remove(&key);
    }
    assert_eq!(worker.increment(1, 2).unwrap().segments, SegmentSet::NONE);

    worker.maps.iter().for_each(|map| map.lock().get_mut(&7).unwrap().bytes.push(2));
    let sizes = Saved::bytes_by_state(&worker.increment(2, 3).unwrap().bytes, SegmentSet::ALL);
    assert_eq!(NAMES.map(|name| sizes.as_ref().unwrap()[name]), [1008, 14]);
}

#[test]
fn each_chunk_of_a_full_save_has_only_a_few_segments() {
    let (_, chunks) = Worker::saved(5000, 400);
    assert!(chunks.len() > 50 && chunks.iter().all(|chunk| chunk.segments.len() <= 5));
}

#[test]
fn no_log_is_kept_before_the_first_cut_or_after_changes_are_forgotten() {
    let is_logged =
        |worker: &Worker| worker.maps[1].lock().get_or_insert_with(0, Text::default).log.is_on();
    assert!(!is_logged(&Worker::new(0).restore(&[]).unwrap()));
    let (worker, _) = Worker::saved(1, 1);
    assert!(is_logged(&worker));
    worker.cuts.forget_changes();
    assert!(!is_logged(&worker) && worker.increment(0, 1).is_none());
}

/// A full save, and an increment with a new value, a log and removals.
fn short_chain() -> (Model, Vec<Chunk>) {
    let (worker, mut chain) = Worker::saved(10, 2);
    for map in &worker.maps {
        map.lock().get_mut(&1).unwrap().bytes.push(2);
        map.lock().remove(&2);
    }
    chain.extend(worker.increment(0, 1));
    (worker.contents(), chain)
}

#[test]
fn a_wrong_redo_or_a_missing_chunk_fails_the_restore() {
    let (_, chain) = short_chain();
    let forgetful = Worker::of_build(2, 0, Operations { redo: |_, _| Ok(()), ..APPENDS });
    assert!(matches!(forgetful.restore(&chain), Err(RestoreError::Fingerprint(_))));
    assert!(matches!(Worker::new(2).restore(&chain[1..]), Err(RestoreError::MissingKey(_))));
}

#[test]
fn a_build_that_hashes_keys_otherwise_restores_a_chain_but_does_not_extend_it() {
    let (model, chain) = short_chain();
    let other = Worker::of_build(2, 1, APPENDS).restore(&chain).unwrap();
    assert_eq!(other.contents(), model);
    assert!(other.increment(1, 2).is_none());
    other.cuts.make(Cut::full(Epoch(3)));
    assert!(other.save(3, 1 << 20).unwrap().last && other.increment(3, 4).is_some());
}

#[test]
fn a_damaged_chunk_causes_no_panic_and_a_shortened_one_is_refused() {
    let (_, mut chain) = short_chain();
    let sound = chain[1].bytes.clone();
    for at in 1..sound.len() {
        chain[1].bytes = sound.slice(..at);
        assert!(Worker::new(2).restore(&chain).is_err());
        let mut damaged = sound.to_vec();
        damaged[at] ^= 0x81;
        chain[1].bytes = damaged.into();
        _ = Worker::new(2).restore(&chain);
    }
}

/// If this fails, stored checkpoints no longer open: do not update the bytes.
#[test]
fn chunks_of_every_stored_layout_restore() {
    let chunk = |parts: &[&[u8]]| Chunk {
        bytes: parts.concat().into(),
        segments: SegmentSet::ALL,
        change_bytes: 0,
        last: true,
    };
    let format_15 = chunk(&[
        b"\x06\0\0\0logged\x08\0\0\0\0\0\0\0",
        b"\x01\x07\0\x01\0\0\0a",
        b"\x05\0\0\0plain\0\0\0\0\0\0\0\0",
        b"\x05\0\0\0plain\x0f\0\0\0\0\0\0\0",
        b"\x02\x08\0\x01\0\0\0b\x09\0\x01\0\0\0c",
    ]);
    let format_16 = chunk(&[
        b"\xff\xff\xff\xff",
        b"\0\x01\x07\0\x02\0\0\0\0\0\0\0\x01z",
        b"\0\0\x08\0\x01\x0a\0\x01\0\0\0d",
        b"\x02\0\0\0\x06\0\0\0logged\x05\0\0\0plain",
        b"\x02\0\0\0\0\x05\x0e\x01\x7f\x0c",
        b"\x21\0\0\0",
    ]);
    let contents = |chain: &[Chunk]| {
        let entries = Worker::new(1).restore(chain).unwrap().contents().into_iter();
        Vec::from_iter(entries.map(|((_, key), it)| format!("{key}{}", it.escape_ascii())))
    };
    let chain = [format_15, format_16];
    assert_eq!(contents(&chain[..1]), ["8b", "9c", "7a"]);
    assert_eq!(contents(&chain), ["9c", "10d", "7az"]);
}

#[test]
fn cold_values_are_saved_as_they_were_at_the_cut_with_no_read_but_those_ahead() {
    use crate::{Cold, ColdStorage, TestDisk};
    let disk = Arc::new(TestDisk::slow());
    let (storage, cuts) = (ColdStorage::new(disk.clone()), Arc::new(Cuts::new(Epoch(0))));
    let new = || {
        let (placement, router) = (Placement::ByKey, Router::new(1, 1));
        let ownership = Ownership { name: "cold".into(), placement, router, worker: WorkerId(0) };
        let map = State::new(SecretHasher::new(0, 2), ownership, Packing::plain(), cuts.clone());
        let (map, mut states) = (map.with_cold_values(storage.clone()), States::default());
        states.insert("cold", map.clone());
        (map, states)
    };
    let (map, states): (State<u16, Cold<Vec<u16>>>, _) = new();
    (0..2000).for_each(|key| _ = map.lock().insert(key, storage.put(&vec![key; 50])));
    cuts.make(Cut::full(Epoch(0)));
    (0..500).for_each(|key| _ = map.lock().remove(&key));
    (500..900).for_each(|key| _ = map.lock().insert(key, storage.put(&vec![])));
    assert_eq!(disk.take_reads(), 0, "a change has waited for the disk");

    let (mut chunks, mut is_done) = (Vec::new(), false);
    while !is_done {
        let Saved::Chunk { bytes, segments, last, .. } = states.save(Epoch(0), 9000) else {
            panic!()
        };
        (is_done, _) = (last, chunks.push((bytes, segments)));
    }
    assert_eq!((disk.take_reads(), disk.catch_up()), (2000, 2000));
    cuts.abandon();
    let (restored, states) = new();
    chunks.iter().for_each(|it| states.restore(&it.0, it.1).unwrap());
    assert_eq!(restored.lock().len(), 2000);
    assert!(restored.lock().iter().all(|(&key, value)| value.get() == vec![key; 50]));
}

/// Its coded values are saved as their first half.
fn with_coded_values(cuts: &Arc<Cuts>) -> (State<u16, Vec<u8>>, States) {
    let (placement, router) = (Placement::ByKey, Router::new(1, 1));
    let ownership = Ownership { name: "coded".into(), placement, router, worker: WorkerId(0) };
    let map = State::new(SecretHasher::new(0, 2), ownership, Packing::one_by_one(), cuts.clone());
    let map = map.with_coded_numbers(|run: &[&(u16, Vec<u8>)], bytes| {
        run.iter().for_each(|(key, it)| crate::encode(&(key, &it[..it.len() / 2]), bytes));
    });
    let mut states = States::default();
    states.insert("coded", map.clone());
    (map, states)
}

#[test]
fn coded_values_are_saved_as_they_were_at_the_cut_and_only_in_a_format_that_knows_them() {
    for (format, length) in [(19, 100), (20, 50)] {
        let cuts = Arc::new(Cuts::new(Epoch(0)));
        let (map, states) = with_coded_values(&cuts);
        (0..200).for_each(|key| _ = map.lock().insert(key, vec![key as u8; 100]));
        cuts.make(Cut::full(Epoch(0)));
        (0..50).for_each(|key| _ = map.lock().remove(&key));
        (50..90).for_each(|key| map.lock().get_mut(&key).unwrap().clear());
        let Saved::Chunk { bytes, last: true, .. } =
            states.save_in_format((Epoch(0), SegmentSet::ALL), 1 << 20, format)
        else {
            panic!()
        };
        let (restored, states) = with_coded_values(&Arc::new(Cuts::new(Epoch(1))));
        states.restore(&bytes, SegmentSet::ALL).unwrap();
        assert!((0..200).all(|key| restored.lock().get(&key) == Some(&vec![key as u8; length])));
    }
}

#[test]
fn coded_values_count_as_changes_unless_they_make_their_map_larger_than_it_has_been() {
    let cuts = Arc::new(Cuts::new(Epoch(0)));
    let (map, states) = with_coded_values(&cuts);
    cuts.make(Cut::full(Epoch(0)));
    states.save(Epoch(0), usize::MAX);
    let steps = [(0..6, 0..0), (6..12, 0..2), (12..12, 2..6), (12..17, 0..0)];
    let changes = (1..).zip(steps).map(|(epoch, (added, removed))| {
        added.for_each(|key| _ = map.lock().insert(key, vec![0; 2000]));
        removed.for_each(|key| _ = map.lock().remove(&key));
        let increment = Some(Increment { since: Epoch(epoch - 1), images: SegmentSet::NONE });
        cuts.make(Cut { epoch: Epoch(epoch), increment });
        let Saved::Chunk { change_bytes, .. } = states.save(Epoch(epoch), usize::MAX) else {
            panic!()
        };
        change_bytes / 1000
    });
    assert_eq!(Vec::from_iter(changes), [0, 2, 0, 4]);
}

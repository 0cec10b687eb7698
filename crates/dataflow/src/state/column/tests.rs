//! A column against a plain `Vec`, through cuts, saves, restores and rollbacks in any order.

use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use fastrand::Rng;

use super::pages::PAGE;
use super::*;
use crate::state::{Cut, Increment, Retired, Saved, States};
use crate::{WorkerId, Zeroable, numbers};

/// Every segment has two pages, and some have three.
const LARGE: u32 = (2 * SegmentSet::COUNT * PAGE + 5000) as u32;

struct Worker<T: Pod> {
    cuts: Arc<Cuts>,
    states: States,
    column: Column<T>,
}

/// Chunks, oldest first, each with the segments that are still needed of it.
type Chain = Vec<(Bytes, SegmentSet)>;

impl<T: Pod + Send + Sync> Worker<T> {
    fn new(first_epoch: u64) -> Self {
        let (cuts, mut states) = (Arc::new(Cuts::new(Epoch(first_epoch))), States::default());
        let column = Column::new("column", crate::WorkerId(0), cuts.clone());
        states.insert("column", column.clone());
        cuts.keep_undo(Epoch(0), usize::MAX);
        Self { cuts, states, column }
    }

    /// Has so many random elements, and has been saved in full at epoch 0.
    fn saved(len: u32) -> (Self, Chain) {
        let (worker, random) = (Self::new(0), &mut Rng::with_seed(1));
        (0..len).for_each(|_| _ = worker.column.lock().push(any(random)));
        worker.cuts.make(Cut::full(Epoch(0)));
        let chain = worker.save_all(0);
        (worker, chain)
    }

    fn cut(&self, since: u64, epoch: u64, images: SegmentSet) {
        let increment = Some(Increment { since: Epoch(since), images });
        self.cuts.make(Cut { epoch: Epoch(epoch), increment });
    }

    /// Adds a chunk, and returns whether it was the last.
    fn save(&self, epoch: u64, chunks: &mut Chain) -> bool {
        // A chain then has both layouts, as it does after an upgrade.
        let format = numbers::SINCE_FORMAT - u32::from((epoch as usize + chunks.len()) % 3 == 1);
        let saved = self.states.save_in_format((Epoch(epoch), self.cuts.images()), 0, format);
        let Saved::Chunk { bytes, last, segments, .. } = saved else {
            panic!("the cut was given up");
        };
        assert!(bytes.len() < 130 << 10);
        chunks.push((bytes, segments));
        last
    }

    fn save_all(&self, epoch: u64) -> Chain {
        let mut chunks = Vec::new();
        while !self.save(epoch, &mut chunks) {}
        chunks
    }

    fn restore(self, chain: &[(Bytes, SegmentSet)]) -> Result<Self, RestoreError> {
        chain.iter().try_for_each(|(bytes, segments)| self.states.restore(bytes, *segments))?;
        self.cuts.start();
        Ok(self)
    }

    fn retire(self) -> Retired {
        Retired::new(WorkerId(0), self.states.retire().unwrap(), &self.cuts)
    }

    fn adopt(self, retired: Retired) -> Self {
        self.states.swap(&retired.states);
        self
    }

    /// Does not make the column follow a cut.
    fn holds(&self, model: &[T]) -> bool {
        let bytes = bytemuck::cast_slice::<T, u8>;
        bytes(&self.column.contents.lock().array) == bytes(model)
    }
}

fn any<T: Pod>(random: &mut Rng) -> T {
    let mut value = T::zeroed();
    random.fill(bytemuck::bytes_of_mut(&mut value));
    value
}

fn bytes_of(chain: &Chain) -> usize {
    chain.iter().map(|(bytes, _)| bytes.len()).sum()
}

/// Makes a batch of the same changes to both. Small bytes make some elements end as they began.
fn change<T: Pod>(column: &Column<T>, model: &mut Vec<T>, random: &mut Rng) {
    let mut cells = column.lock();
    for _ in 0..random.choice([0, 1, 30, 3000]).unwrap() {
        let index = random.u32(..=model.len() as u32);
        match (random.u16(..1000), model.get_mut(index as usize)) {
            (0, _) => {
                let count = random.u32(..1500);
                assert_eq!(cells.push_zeros(count) as usize, model.len());
                model.resize(model.len() + count as usize, T::zeroed());
            }
            (1..50, _) | (_, None) => {
                assert_eq!(cells.push(*model.push_mut(any(random))) as usize, model.len() - 1);
            }
            (50..60, _) => {
                let (end, value) = ((model.len() as u32).min(index + 200), any(random));
                cells.range_mut(index..end).fill(value);
                model[index as usize..end as usize].fill(value);
            }
            (_, Some(element)) => {
                bytemuck::bytes_of_mut(element)[random.usize(..size_of::<T>())] = random.u8(..2);
                *cells.at_mut(index) = *element;
            }
        }
    }
}

/// Returns how often the worker was restored, rolled back, and brought forward after a rollback.
fn live<T: Pod + Send + Sync>(seed: u64) -> [usize; 3] {
    let random = &mut Rng::with_seed(seed);
    let (mut worker, mut chain) = Worker::<T>::saved([0, 70, 5000, LARGE][seed as usize % 4]);
    let mut model = worker.column.lock().to_vec();
    // The last two sealed cuts, and what the later one adds to the earlier.
    let (mut sealed, mut earlier) = ((0, model.clone()), None);
    let (mut epoch, mut needs_full, mut counts) = (0, false, [0; 3]);
    for _ in 0..20 {
        change(&worker.column, &mut model, random);
        epoch += 1;
        let count = if needs_full { 128 } else { random.choice([0, 8, 40]).unwrap() };
        let images = SegmentSet::wrapping(random.choice([0, 1, 100, 125]).unwrap(), count);
        match needs_full {
            true => worker.cuts.make(Cut::full(Epoch(epoch))),
            false => worker.cut(sealed.0, epoch, images),
        }
        let (at_cut, mut chunks, mut is_saved) = (model.clone(), Vec::new(), false);
        needs_full = false;
        while !is_saved && random.u8(..100) > 0 {
            match random.u8(..60) {
                0 => worker.cuts.keep_undo(Epoch(0), 0),
                1 => {
                    worker.cuts.forget_changes();
                    needs_full = true;
                }
                2..20 => change(&worker.column, &mut model, random),
                _ => is_saved = worker.save(epoch, &mut chunks),
            }
        }
        worker.cuts.abandon();
        if is_saved && random.u8(..8) > 0 {
            random.shuffle(&mut chunks);
            chain.iter_mut().for_each(|(_, needed)| *needed = needed.without(images));
            chain.extend(chunks.iter().cloned());
            earlier = Some((std::mem::replace(&mut sealed, (epoch, at_cut)), images, chunks));
            assert!(Worker::new(epoch + 1).restore(&chain).unwrap().holds(&sealed.1), "{seed}");
        } else {
            needs_full = true;
        }
        let oldest = earlier.as_ref().map_or(0, |((epoch, _), ..)| *epoch);
        worker.cuts.keep_undo(Epoch(oldest), random.choice([20_000, 1 << 40, 1 << 40]).unwrap());
        change(&worker.column, &mut model, random);
        assert!(worker.holds(&model), "{seed}");
        if random.u8(..3) > 0 {
            continue;
        }

        let (retired, next) = (worker.retire(), Worker::new(sealed.0 + 1));
        worker = match earlier.take().filter(|((epoch, _), ..)| retired.reaches(Epoch(*epoch))) {
            Some(((epoch, _), images, chunks)) if random.bool() => {
                counts[2] += 1;
                let retired = retired.roll_back(Epoch(epoch)).unwrap().without(images).unwrap();
                next.adopt(retired).restore(&chunks)
            }
            _ if retired.reaches(Epoch(sealed.0)) => {
                counts[1] += 1;
                next.adopt(retired.roll_back(Epoch(sealed.0)).unwrap()).restore(&[])
            }
            _ => {
                counts[0] += 1;
                next.restore(&chain)
            }
        }
        .unwrap();
        (model, needs_full) = (sealed.1.clone(), false);
        assert!(worker.holds(&model), "{seed}");
        assert!(model.is_empty() || worker.column.lock().generation() > 0);
    }
    counts
}

fn lives_like_a_vec<T: Pod + Send + Sync>() {
    let lives: Vec<_> = (0..24).map(live::<T>).collect();
    assert!((0..3).all(|kind| lives.iter().map(|counts| counts[kind]).sum::<usize>() > 10));
}

#[test]
fn a_column_of_single_words_holds_what_a_vec_does() {
    lives_like_a_vec::<u32>();
}

#[test]
fn a_column_of_odd_sized_elements_holds_what_a_vec_does() {
    lives_like_a_vec::<u8>();
    lives_like_a_vec::<[u16; 19]>();
}

#[test]
fn a_column_of_aligned_elements_holds_what_a_vec_does() {
    #[derive(Clone, Copy, Pod, Zeroable)]
    #[repr(C, align(32))]
    struct Aligned([u64; 4]);
    lives_like_a_vec::<Aligned>();
}

#[test]
fn a_save_has_the_cut_though_another_thread_writes_between_its_steps() {
    // Each segment takes several steps to copy, and several more to patch.
    let (worker, _) = Worker::<[u64; 16]>::saved(LARGE);
    for (epoch, is_full) in [(1, true), (2, false)] {
        let before = worker.column.lock().to_vec();
        worker.cuts.make(Cut::full(Epoch(10 * epoch)));
        let mut chain = if is_full { Vec::new() } else { worker.save_all(10 * epoch) };
        (0..LARGE).step_by(2).for_each(|index| worker.column.lock().at_mut(index)[3] += 1);
        let at_cut = worker.column.lock().to_vec();
        let images = if is_full { SegmentSet::ALL } else { SegmentSet::NONE };
        worker.cut(10 * epoch, 10 * epoch + 1, images);
        let is_saved = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let random = &mut Rng::with_seed(epoch);
                let mut is_last = false;
                while !is_last {
                    is_last = is_saved.load(Ordering::Relaxed);
                    let mut cells = worker.column.lock();
                    (0..300).for_each(|_| cells.at_mut(random.u32(..LARGE))[3] += 1);
                    cells.push([7; 16]);
                }
            });
            chain.extend(worker.save_all(10 * epoch + 1));
            is_saved.store(true, Ordering::Relaxed);
        });
        assert!(before != at_cut && !worker.holds(&at_cut));
        assert!(Worker::new(99).restore(&chain).unwrap().holds(&at_cut));
    }
}

#[test]
fn an_increment_has_only_the_words_that_ended_otherwise_than_they_began() {
    let (worker, _) = Worker::<[u32; 8]>::saved(LARGE);
    for _ in 0..2 {
        worker.column.lock().range_mut(0..LARGE).iter_mut().for_each(|it| it[2] = !it[2]);
    }
    worker.cut(0, 1, SegmentSet::NONE);
    assert!(matches!(worker.save_all(1)[..], [(_, SegmentSet::NONE)]));

    (0..LARGE).step_by(10).for_each(|index| worker.column.lock().at_mut(index)[5] = index + 1);
    worker.cut(1, 2, SegmentSet::NONE);
    // A gap, a mask, and the three bytes of the word.
    assert!(bytes_of(&worker.save_all(2)) < LARGE as usize / 10 * 52 / 10);
}

#[test]
fn logs_count_towards_the_limit_and_go_once_no_save_needs_them() {
    let (worker, mut chain) = Worker::<u64>::saved(LARGE);
    let weight = || (worker.column.lock().bytes(), worker.cuts.undo_bytes());
    let (bare, _) = weight();
    worker.cuts.keep_undo(Epoch(0), 20_000);
    (0..2).for_each(|_| worker.column.lock().range_mut(0..1000).fill(1));
    assert_eq!(weight(), (bare + 12_000, 12_000));

    worker.cut(0, 1, SegmentSet::NONE);
    worker.column.lock().range_mut(0..5000).fill(2);
    assert_eq!((weight().1, worker.cuts.within_reach().len()), (12_000, 2));
    chain.extend(worker.save_all(1));
    assert!(weight().1 > 20_000 && worker.cuts.within_reach().is_empty());
    assert_eq!(weight(), (bare, 0));

    worker.cut(1, 2, SegmentSet::NONE);
    chain.extend(worker.save_all(2));
    assert!(Worker::new(3).restore(&chain).unwrap().holds(&worker.column.lock()));
}

#[test]
fn a_worker_that_is_emptied_can_take_a_shorter_column() {
    let ((long, _), (short, chain)) = (Worker::<u32>::saved(LARGE), Worker::<u32>::saved(1500));
    let emptied = long.retire().roll_back(Epoch(0)).unwrap().without(SegmentSet::ALL).unwrap();
    assert!(Worker::new(1).adopt(emptied).restore(&chain).unwrap().holds(&short.column.lock()));
}

#[test]
fn a_cut_that_was_given_up_is_not_saved() {
    let (worker, _) = Worker::<u32>::saved(LARGE);
    worker.cuts.make(Cut::full(Epoch(1)));
    assert!(!worker.save(1, &mut Vec::new()));
    worker.cuts.abandon();
    assert!(matches!(worker.states.save(Epoch(1), 0), Saved::Abandoned));
    worker.cut(0, 2, SegmentSet::NONE);
    assert!(matches!(worker.states.save(Epoch(2), 0), Saved::Abandoned));
}

#[test]
fn a_checkpoint_of_another_type_or_cut_short_is_refused() {
    let (_, chain) = Worker::<u64>::saved(20);
    let error = Worker::<u32>::new(1).restore(&chain).err().unwrap().to_string();
    assert!(error.contains("column `column` has elements of 8 bytes, and not 4"), "{error}");

    let read = |segment, mut bytes: &[u8]| Item::<u64>::read(segment, &mut bytes).is_ok();
    for is_coded in [false, true] {
        let item = Item::<u64>::between(20, &[3, 19], &[], &[7, u64::MAX]).write(is_coded);
        assert!(read(0, &item) && !read(1, &item));
        assert!((0..item.len()).all(|end| !read(0, &item[..end])));
    }
}

#[test]
fn a_save_in_format_19_has_the_layout_of_that_release() {
    let (worker, _) = Worker::<u64>::saved(0);
    worker.column.lock().push_zeros(3);
    worker.column.lock().push(0x0102);
    worker.cut(0, 1, SegmentSet::NONE);
    let Saved::Chunk { bytes, .. } =
        worker.states.save_in_format((Epoch(1), SegmentSet::NONE), 0, 19)
    else {
        panic!("the cut was given up");
    };
    assert!(bytes[4..].starts_with(&[8, 4, 1, 3, 1, 2, 2, 1, 0]));
}

#[test]
fn a_word_that_repeats_another_or_its_index_takes_next_to_nothing() {
    let ((worker, _), random) = (Worker::<[u32; 3]>::saved(0), &mut Rng::with_seed(1));
    for index in 0..PAGE as u32 {
        let any = random.u32(1..);
        worker.column.lock().push([any, index + 1, any]);
    }
    worker.cuts.make(Cut::full(Epoch(2)));
    let chain = worker.save_all(2);
    assert!(bytes_of(&chain) < 4 * PAGE + 200, "{}", bytes_of(&chain));
    assert!(Worker::new(3).restore(&chain).unwrap().holds(&worker.column.lock()));
}

#[test]
fn zeros_at_the_end_of_a_column_are_restored_though_none_is_written() {
    let (worker, mut chain) = Worker::<u32>::saved(10);
    worker.column.lock().push_zeros(LARGE);
    worker.cut(0, 1, SegmentSet::NONE);
    chain.extend(worker.save_all(1));
    worker.cuts.make(Cut::full(Epoch(2)));
    for chain in [chain, worker.save_all(2)] {
        assert!(bytes_of(&chain) < 200);
        assert!(Worker::new(3).restore(&chain).unwrap().holds(&worker.column.lock()));
    }
}

type Wide = [u32; 9];

/// An item with every kind of list and of hint, and its elements.
fn pinned() -> (Item<Wide>, Vec<(u32, Wide)>) {
    let element = |at: u32| {
        let (index, any) = (3 * at + at % 3, at.wrapping_mul(0x9E37_79B9));
        let (near, seldom) = (any % 7, u32::from(any % 5 == 0));
        let last = [900_000 + 9 * at - near, 4 * seldom, 1 + any % 8, any >> (any % 31)];
        (index, [any, any ^ near, 0, index + near, 7, last[0], last[1], last[2], last[3]])
    };
    let elements = Vec::from_iter((0..300).map(element));
    let (indexes, values): (Vec<_>, Vec<_>) = elements.iter().copied().unzip();
    (Item::between(1000, &indexes, &[], &values), elements)
}

const FORMAT_20: &[u8] = include_bytes!("item-of-format-20.bin");

#[test]
fn an_item_that_format_20_has_saved_is_read() {
    let ((item, elements), mut array) = (pinned(), Array::zeros(0));
    for bytes in [FORMAT_20, &item.write(true)] {
        array.truncate(0);
        Item::<Wide>::read(0, &mut &bytes[..]).unwrap().apply(&mut array);
        assert!(array.len() == 1000 && elements.iter().all(|it| array[it.0 as usize] == it.1));
    }
}

#[test]
fn no_damage_to_a_coded_item_causes_a_panic() {
    let random = &mut Rng::with_seed(0);
    for at in 0..FORMAT_20.len() {
        assert!(Item::<Wide>::read(0, &mut &FORMAT_20[..at]).is_err());
        let mut bytes = FORMAT_20.to_vec();
        bytes[at] ^= random.u8(1..);
        _ = Item::<Wide>::read(0, &mut &bytes[..]);
    }
}

#[test]
fn the_images_of_an_increment_share_a_chunk_only_with_few_changes() {
    let (worker, _) = Worker::<u64>::saved(LARGE);
    let (images, random) = (SegmentSet::wrapping(127, 2), &mut Rng::with_seed(2));
    for (epoch, changes, chunks) in [(1, 100, 1), (2, 20_000, 2)] {
        (0..changes).for_each(|_| *worker.column.lock().at_mut(random.u32(..LARGE)) = any(random));
        worker.cut(epoch - 1, epoch, images);
        for number in 1..=chunks {
            let saved = worker.states.save_in_format((Epoch(epoch), images), usize::MAX, u32::MAX);
            let Saved::Chunk { last, segments, .. } = saved else { panic!("the cut was given up") };
            assert_eq!((last, segments == images), (number == chunks, number == 2));
        }
    }
}

#[test]
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
fn long_runs_of_zeros_give_their_memory_back_and_no_element_changes() {
    use std::os::unix::fs::FileExt;

    const MEBIBYTE: u32 = 1 << 17;
    let column = Column::<u64>::detached();
    let mut cells = column.lock();
    (0..16 * MEBIBYTE).for_each(|it| _ = cells.push(u64::from(it) + 1));
    let zeroed = MEBIBYTE + 1..15 * MEBIBYTE - 1;
    cells.zero(zeroed.clone());
    *cells.at_mut(4 * MEBIBYTE) = 7;
    cells.release_zeros();

    let is_in_memory = |index: u32| {
        let page = (&raw const cells[index as usize]).addr() / 4096;
        let (mut entry, pages) = ([0; 8], std::fs::File::open("/proc/self/pagemap").unwrap());
        pages.read_exact_at(&mut entry, 8 * page as u64).unwrap();
        u64::from_ne_bytes(entry) >> 62 != 0
    };
    assert_eq!([0, 4, 8, 12].map(|it| is_in_memory(it * MEBIBYTE)), [true, true, false, false]);
    let expected = |it| match it {
        _ if it == 4 * MEBIBYTE => 7,
        _ if zeroed.contains(&it) => 0,
        _ => u64::from(it) + 1,
    };
    assert!((0..16 * MEBIBYTE).map(expected).eq(cells.iter().copied()));
}

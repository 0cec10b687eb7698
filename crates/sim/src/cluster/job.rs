//! The job under test: tokens hop from cell to cell, and pick up what each cell has seen.
//!
//! ```text
//!  input ─▶ enter ─▶ exchange by cell ─▶ visit ─┬─▶ leave ─▶ output
//!                 ▲                       keyed │
//!                 └──────── feedback ◀──────────┘
//! ```
//!
//! A cell keeps a running total for each iteration, over all epochs so far. That total decides a
//! token's next value and next cell. So a record that is lost, repeated, early or late, or an entry
//! that a checkpoint misses, changes the digest from then on.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{
    Dataflow, Epoch, Limit, Notificator, Packing, Placement, Scope, Stream, Watch,
};

use super::releases::Release;

pub(super) const INPUT: &str = "tokens";

/// The look-up that gives a [`Slot`]'s total as of an epoch.
pub(super) const TOTAL: &str = "total";

/// A cell, at one iteration.
pub(super) type Slot = (u32, u32);

/// A finished token's id and value.
pub(super) type Row = (u64, u64);

#[derive(Clone, Copy, Debug)]
pub(super) struct Token {
    pub id: u64,
    pub value: u64,
    pub hops_left: u16,
    /// How many zeros follow it wherever it is encoded, to load links, disks and processors.
    pub padding: u16,
}

impl BorshSerialize for Token {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        static ZEROS: [u8; 1 << 16] = [0; 1 << 16];
        (self.id, self.value, self.hops_left, self.padding).serialize(writer)?;
        writer.write_all(&ZEROS[..self.padding.into()])
    }
}

impl BorshDeserialize for Token {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Token> {
        let (id, value, hops_left, padding) = BorshDeserialize::deserialize_reader(reader)?;
        skip(reader, usize::from(padding))?;
        Ok(Token { id, value, hops_left, padding })
    }
}

/// State that only makes checkpoints large: this many words that cannot be compressed.
#[derive(Clone, Copy)]
struct Filler {
    seed: u64,
    words: u32,
}

impl BorshSerialize for Filler {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.seed, self.words).serialize(writer)?;
        (0..self.words).try_for_each(|word| mix(self.seed ^ u64::from(word)).serialize(writer))
    }
}

impl BorshDeserialize for Filler {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Filler> {
        let (seed, words) = <(u64, u32)>::deserialize_reader(reader)?;
        skip(reader, 8 * words as usize)?;
        Ok(Filler { seed, words })
    }
}

fn skip(reader: &mut impl Read, bytes: usize) -> io::Result<()> {
    reader.read_exact(&mut vec![0; bytes])
}

/// What differs in the job from one run, or one process, to the next.
#[derive(Clone)]
pub(super) struct Variant {
    pub cells: u32,
    pub in_two_parts: bool,
    pub saves_loop_state: bool,
    /// How much a cell's state grows when a padded token first visits it.
    pub filler_bytes: u64,
    /// Counts the padding of the tokens that workers take in, which is what costs them time.
    pub handled_bytes: Arc<AtomicU64>,
}

impl Token {
    pub fn cell(&self, cells: u32) -> u32 {
        (self.value % u64::from(cells)) as u32
    }

    /// This token as it leaves a cell that has reached `total`.
    pub fn after(self, total: u64) -> Token {
        Token { value: mix(self.value ^ total), hops_left: self.hops_left - 1, ..self }
    }
}

/// SplitMix64's step.
pub(super) fn mix(mut x: u64) -> u64 {
    x = x.wrapping_add(0x9E37_79B9_7F4A_7C15);
    x = (x ^ (x >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ (x >> 31)
}

/// A slot's total after each epoch that changed it.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Totals(Vec<(Epoch, u64)>);

impl Totals {
    /// Adds the tokens of the next epoch to have any, and returns the new total.
    pub fn add(&mut self, epoch: Epoch, tokens: &[Token]) -> u64 {
        let before = self.0.last().map_or(0, |&(_, total)| total);
        let total = tokens.iter().fold(before, |total, token| total.wrapping_add(token.value));
        self.0.push((epoch, total));
        total
    }

    pub fn as_of(&self, epoch: Epoch) -> u64 {
        self.0.iter().rfind(|(changed, _)| *changed <= epoch).map_or(0, |&(_, total)| total)
    }
}

pub(super) fn dataflow(variant: Variant, release: Option<Release>) -> Dataflow {
    let Variant { cells, in_two_parts, .. } = variant;
    let factor = release.as_ref().map_or(1, Release::factor);
    Arc::new(move |scope: &Scope| {
        let tokens = if in_two_parts {
            let (early, late) = scope.input_in_two_parts::<Token>(INPUT);
            early.concat(&late)
        } else {
            scope.input(INPUT)
        };
        release.iter().for_each(|release| release.attach_to(&tokens));
        let hopped = tokens.iterate("hop", Limit::Unlimited, |tokens| {
            let travelling = tokens.filter(|token| token.hops_left > 0);
            visit(&travelling.exchange(move |token| token.cell(cells)), variant.clone(), factor)
        });
        let finished = hopped.filter(|token| token.hops_left == 0);
        finished.map(|token| ((token.id, token.value), 1)).output();
    })
}

fn visit(tokens: &Stream<Token>, variant: Variant, factor: u64) -> Stream<Token> {
    let Variant { cells, saves_loop_state, filler_bytes, handled_bytes, .. } = variant;
    let by_cell = Placement::By(|router, (cell, _)| router.worker_for(cell));
    let saved = tokens.scope().keyed_with::<Slot, Totals>("totals", by_cell, Packing::plain());
    let fillers = (filler_bytes > 0).then(|| {
        let by_cell = Placement::By(|router, cell| router.worker_for(cell));
        tokens.scope().keyed_with::<u32, Filler>("fillers", by_cell, Packing::plain())
    });
    let mut unsaved = BTreeMap::<Slot, Totals>::new();
    let answers = saved.clone();
    tokens.scope().answer(TOTAL, move |epoch, slot: Slot| {
        answers.lock().get(&slot).map_or(0, |totals| totals.as_of(epoch).wrapping_mul(factor))
    });

    let mut waiting = Notificator::<BTreeMap<u32, Vec<Token>>>::default();
    tokens.unary("visit", Watch::Exact, move |input, output, _| {
        for (capability, tokens) in input.by_ref() {
            for token in tokens.iter().filter(|token| token.padding > 0) {
                handled_bytes.fetch_add(token.padding.into(), Ordering::Relaxed);
            }
            let by_cell = waiting.at(capability);
            tokens.into_iter().for_each(|it| by_cell.entry(it.cell(cells)).or_default().push(it));
        }
        while let Some((capability, by_cell)) = waiting.next_passed(&[&input.frontier()]) {
            let (epoch, iteration) = (capability.epoch(), capability.time().iteration());
            for (cell, tokens) in by_cell {
                if let Some(fillers) =
                    fillers.as_ref().filter(|_| tokens.iter().any(|it| it.padding > 0))
                {
                    let filler =
                        Filler { seed: mix(cell.into()), words: (filler_bytes / 8) as u32 };
                    fillers.lock().get_or_insert_with(cell, || filler);
                }
                let (slot, mut saved) = ((cell, iteration), saved.lock());
                let mut total = saved.get_or_insert_with(slot, Totals::default).add(epoch, &tokens);
                if !saves_loop_state {
                    total = unsaved.entry(slot).or_default().add(epoch, &tokens);
                }
                output.send(&capability, tokens.iter().map(|token| token.after(total)).collect());
            }
        }
    })
}

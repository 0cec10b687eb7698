//! What an increment holds of a block: the operations on its vertices, the final state of each segment that changed,
//! and what its journal gained.

use std::io;

use borsh::BorshDeserialize;

use crate::block::{Block, End, Origin, Vertex, mix};
use crate::journal::misfit;
use crate::values::Short;

const VERSION: u8 = 1;
const ALL: [u64; 2] = [0, u64::MAX];

/// A change to the vertex in one slot.
#[derive(BorshDeserialize)]
enum Operation {
    AddVertex {
        account: u64,
        range: Option<[u64; 2]>,
        label: Short<u32>,
    },
    RemoveVertex,
    SetLabel(Short<u32>),
    SetRange([u64; 2]),
    AddInner {
        far: Short<u64>,
        sum: i8,
    },
    SetInnerSum {
        far: Short<u64>,
        sum: i8,
    },
    RemoveInner {
        far: Short<u64>,
    },
    AddOuter {
        far: u64,
        sum: i8,
    },
    SetOuterSum {
        far: u64,
        sum: i8,
    },
    /// The sum tells a vertex's two chain links apart.
    RemoveOuter {
        far: u64,
        sum: i8,
    },
    SetLargeSum {
        far: u64,
        exact: i64,
    },
}

/// A segment's label, one of its vertices, its weight, its links out and its origin.
type Row = (Short<usize>, Short<u32>, Short<u32>, Short<u32>, Origin);

pub fn redo(block: &mut Block, mut log: &[u8]) -> io::Result<()> {
    let bytes = &mut log;
    take_version(bytes)?;
    while let Some(slot) = Short::<usize>::deserialize(bytes)?.0.checked_sub(1) {
        perform(block, slot, Operation::deserialize(bytes)?).ok_or_else(misfit)?;
    }
    for (Short(label), _, Short(weight), _, origin) in Vec::<Row>::deserialize(bytes)? {
        *place(&mut block.origins, label).ok_or_else(misfit)? = (weight > 0).then_some(origin);
    }
    take_version(bytes)?;
    block.journal.redo(bytes)
}

fn take_version(bytes: &mut &[u8]) -> io::Result<()> {
    let unknown = || io::Error::other("operations of a version that no release has written");
    (u8::deserialize(bytes)? == VERSION).then_some(()).ok_or_else(unknown)
}

/// New slots and labels were given out in order.
fn place<T>(table: &mut Vec<Option<T>>, at: usize) -> Option<&mut Option<T>> {
    if at == table.len() {
        table.reserve_exact(if at == table.capacity() { at / 8 + 1 } else { 0 });
        table.push(None);
    }
    table.get_mut(at)
}

/// Returns `None` if the operation cannot be done.
fn perform(block: &mut Block, slot: usize, operation: Operation) -> Option<()> {
    let place = place(&mut block.vertices, slot)?;
    if let Operation::AddVertex { account, range, label: Short(label) } = operation {
        let vertex =
            Vertex { account, label, range: range.map(Box::new), ends: [].into_iter().collect() };
        return place.replace(vertex).is_none().then_some(());
    }
    let Vertex { account, label, range, ends } = place.as_mut()?;
    let position = |ends: &[End], to| ends.iter().position(|it| (it.far, it.is_inner) == to);
    match operation {
        Operation::AddVertex { .. } => return None,
        Operation::RemoveVertex => {
            if ends.iter().any(End::is_large) {
                let [low, high] = range.as_deref().unwrap_or(&ALL).map(|key| (*account, key));
                block.large_sums.extract_if(low..=high, |_, _| true).for_each(drop);
            }
            *place = None;
        }
        Operation::SetLabel(Short(new)) => *label = new,
        Operation::SetRange(new) => *range = (new != ALL).then(|| Box::new(new)),
        Operation::AddInner { far: Short(far), sum } => ends.push(End { far, is_inner: true, sum }),
        Operation::AddOuter { far, sum } => ends.push(End { far, is_inner: false, sum }),
        Operation::SetInnerSum { far: Short(far), sum } => {
            position(ends, (far, true)).map(|at| ends[at].sum = sum)?;
        }
        Operation::SetOuterSum { far, sum } => {
            position(ends, (far, false)).map(|at| ends[at].sum = sum)?;
        }
        Operation::RemoveInner { far: Short(far) } => {
            ends.swap_remove(position(ends, (far, true))?);
        }
        Operation::RemoveOuter { far, sum } => {
            ends.swap_remove(ends.iter().position(|&it| it == End { far, is_inner: false, sum })?);
        }
        Operation::SetLargeSum { far, exact: -127..=126 } => {
            block.large_sums.remove(&(*account, mix(far)));
        }
        Operation::SetLargeSum { far, exact } => {
            block.large_sums.insert((*account, mix(far)), exact);
        }
    }
    Some(())
}

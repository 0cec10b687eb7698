//! What flows through a dataflow, and its one encoding: for the wire, the ledger and checkpoints.

use borsh::{BorshDeserialize, BorshSerialize};

/// Anything that can cross between workers or be saved: derive `Clone` and the two borsh traits.
pub trait Record: BorshSerialize + BorshDeserialize + Clone + Send + 'static {}

impl<T: BorshSerialize + BorshDeserialize + Clone + Send + 'static> Record for T {}

/// Appends `value` to `bytes`.
#[inline]
pub(crate) fn encode(value: &impl BorshSerialize, bytes: &mut Vec<u8>) {
    value.serialize(bytes).expect("a record must be serialisable: NaN, for one, is not");
}

/// Records end to end, as [`Engine::feed`](crate::Engine::feed) takes them.
pub fn encode_batch<T: Record>(records: &[T]) -> bytes::Bytes {
    let mut batch = Vec::with_capacity(size_of_val(records));
    records.iter().for_each(|record| encode(record, &mut batch));
    batch.into()
}

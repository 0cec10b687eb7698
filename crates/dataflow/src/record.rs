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

/// Lengths are encoded in 32 bits. This leaves room for what is sent or stored with the bytes.
const LARGEST_BYTES: usize = 4_000_000_000;

/// Says so if `what`, which cannot be split, is too long to be sent or stored.
#[inline]
pub fn check_size(what: &str, bytes: usize) -> Result<(), String> {
    match bytes {
        ..=LARGEST_BYTES => Ok(()),
        _ => Err(format!("{what} takes over 4 GB; have the job split it into smaller ones")),
    }
}

/// Records end to end, as [`Engine::feed`](crate::Engine::feed) takes them.
pub fn encode_batch<T: Record>(records: &[T]) -> bytes::Bytes {
    let mut batch = Vec::with_capacity(size_of_val(records));
    records.iter().for_each(|record| encode(record, &mut batch));
    batch.into()
}

#[cfg(test)]
mod tests {
    #[test]
    fn what_is_too_long_for_a_length_of_32_bits_is_refused_by_name() {
        assert_eq!(super::check_size("a record", 1 << 31), Ok(()));
        let refusal = super::check_size("a record", u32::MAX as usize).unwrap_err();
        assert!(refusal.starts_with("a record takes over 4 GB"));
    }
}

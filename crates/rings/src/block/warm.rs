//! Reading an array into the processor's cache, which is quick when done in order.

use std::hint::black_box;

/// Reads a byte from each cache line of `items`.
pub fn warm<T>(items: &[T], byte_of: impl Fn(&T) -> u8) {
    black_box(items.iter().step_by(64 / size_of::<T>()).fold(0, |sum, it| sum ^ byte_of(it)));
}

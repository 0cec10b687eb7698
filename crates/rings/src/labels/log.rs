//! Rows filed by epoch in keyed state, a page to a key. Pages are numbered from 0 without gaps.

use tidewater::{Epoch, Keyed, Record};

const ROWS_A_PAGE: usize = 1024;

pub type Log<T> = Keyed<(Epoch, u32), Vec<T>>;

pub fn append<T: Record>(log: &mut Log<T>, epoch: Epoch, mut rows: &[T]) {
    let mut number = 0;
    while !rows.is_empty() {
        let room = ROWS_A_PAGE - log.get(&(epoch, number)).map_or(0, Vec::len);
        if room > 0 {
            let (now, later) = rows.split_at(room.min(rows.len()));
            log.get_or_insert_with((epoch, number), Vec::new).extend_from_slice(now);
            rows = later;
        }
        number += 1;
    }
}

pub fn rows<T: Record>(log: &Log<T>, epoch: Epoch) -> impl Iterator<Item = &T> {
    (0..).map_while(move |number| log.get(&(epoch, number))).flatten()
}

/// Drops the epoch that is `age` before `epoch`.
pub fn forget<T: Record>(log: &mut Log<T>, epoch: Epoch, age: u64) {
    if let Some(old) = epoch.0.checked_sub(age) {
        (0..).map_while(|number| log.remove(&(Epoch(old), number))).for_each(drop);
    }
}

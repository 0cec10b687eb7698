//! A bounded resource that clients hold, and that slow clients cannot keep from the others.
//!
//! Connections and the bytes of bodies are held for as long as a client takes. A plain bound would
//! let whoever is slowest keep all of it. So when a [`Capacity`] runs out, it *evicts* a holder that
//! keeps the node waiting: one from the address that holds the most, and of those the one that has
//! been waited for longest.
//!
//! Two invariants hold. The leases never add up to more than the total. And the oldest leases, up to
//! half the total, are never evicted: on a slow network every client is slow, and some must finish.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// Whoever takes leases: a connection, or one request.
#[derive(Clone)]
pub(crate) struct Holder {
    pub(crate) address: IpAddr,
    eviction: Arc<Notify>,
}

impl Holder {
    pub(crate) fn at(address: IpAddr) -> Holder {
        Holder { address, eviction: Arc::default() }
    }

    /// Runs `work`, but drops it and returns `None` if any of this holder's leases is evicted.
    pub(crate) async fn unless_evicted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.eviction.notified() => None,
            done = work => Some(done),
        }
    }
}

/// So many connections, or so many bytes.
pub(crate) struct Capacity(Arc<Mutex<Table>>);

/// One holder's part of a [`Capacity`]. Dropping it gives that part back.
pub(crate) struct Lease {
    table: Arc<Mutex<Table>>,
    id: u64,
}

struct Table {
    total: usize,
    grace: Duration,
    /// Ids rise, so the oldest lease comes first. One that was evicted is no longer here.
    entries: BTreeMap<u64, Entry>,
    next_id: u64,
    used: usize,
    used_by_address: HashMap<IpAddr, usize>,
}

struct Entry {
    holder: Holder,
    amount: usize,
    /// How long the node waited for the client before `waiting_since`.
    waited: Duration,
    /// `None` while it is the client that waits for the node.
    waiting_since: Option<Instant>,
}

impl Capacity {
    /// No holder is evicted until the node has waited for it for `grace` in all.
    pub(crate) fn new(total: usize, grace: Duration) -> Capacity {
        let (entries, used_by_address) = Default::default();
        let table = Table { total, grace, entries, next_id: 0, used: 0, used_by_address };
        Capacity(Arc::new(Mutex::new(table)))
    }

    /// A lease of nothing yet, whose client the node is now waiting for.
    pub(crate) fn lease(&self, holder: &Holder) -> Lease {
        let (holder, waiting_since) = (holder.clone(), Some(Instant::now()));
        let mut table = self.0.lock();
        let id = table.next_id;
        table.next_id += 1;
        table
            .entries
            .insert(id, Entry { holder, amount: 0, waited: Duration::ZERO, waiting_since });
        Lease { table: self.0.clone(), id }
    }

    /// A lease of `amount`, unless too little is free or can be freed.
    pub(crate) fn take(&self, holder: &Holder, amount: usize) -> Option<Lease> {
        Some(self.lease(holder)).filter(|lease| lease.grow(amount))
    }
}

impl Lease {
    /// Takes `amount` more, evicting others if it must. Says whether it could.
    #[must_use]
    pub(crate) fn grow(&self, amount: usize) -> bool {
        self.table.lock().grow(self.id, amount).is_some()
    }

    /// Gives back what it has beyond `amount`, or [grows](Self::grow) to that.
    #[must_use]
    pub(crate) fn resize(&self, amount: usize) -> bool {
        let mut table = self.table.lock();
        let Some(entry) = table.remove(self.id) else { return false };
        table.entries.insert(self.id, Entry { amount: 0, ..entry });
        table.grow(self.id, amount).is_some()
    }

    /// Says whether the node now waits for the client. While it does not, the lease is not evicted.
    pub(crate) fn set_waiting(&self, is_waiting: bool) {
        let now = Instant::now();
        if let Some(entry) = self.table.lock().entries.get_mut(&self.id) {
            entry.waited = entry.waited_by(now).unwrap_or(entry.waited);
            entry.waiting_since = is_waiting.then_some(now);
        }
    }

    /// Starts the wait afresh, because the client has shown that it is active.
    pub(crate) fn renew(&self) {
        if let Some(entry) = self.table.lock().entries.get_mut(&self.id) {
            (entry.waited, entry.waiting_since) = (Duration::ZERO, Some(Instant::now()));
        }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.table.lock().remove(self.id);
    }
}

impl Table {
    fn grow(&mut self, id: u64, amount: usize) -> Option<()> {
        let address = self.entries.get(&id)?.holder.address;
        while self.used + amount > self.total {
            self.remove(self.next_to_evict(id)?)?.holder.eviction.notify_one();
        }
        self.entries.get_mut(&id)?.amount += amount;
        self.used += amount;
        *self.used_by_address.entry(address).or_default() += amount;
        Some(())
    }

    fn next_to_evict(&self, asking: u64) -> Option<u64> {
        let (now, mut older) = (Instant::now(), 0);
        let younger_half = self.entries.iter().skip_while(|(_, entry)| {
            older += entry.amount;
            older <= self.total / 2
        });
        let others = younger_half.filter(|&(&id, entry)| id != asking && entry.amount > 0);
        let ranked = others.filter_map(|(&id, entry)| {
            let waited = entry.waited_by(now).filter(|&waited| waited >= self.grace)?;
            Some((self.used_by_address[&entry.holder.address], waited, std::cmp::Reverse(id)))
        });
        ranked.max().map(|(.., id)| id.0)
    }

    fn remove(&mut self, id: u64) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        self.used -= entry.amount;
        let used = self.used_by_address.entry(entry.holder.address).or_default();
        *used -= entry.amount;
        if *used == 0 {
            self.used_by_address.remove(&entry.holder.address);
        }
        Some(entry)
    }
}

impl Entry {
    /// How long the node has waited for the client in all, if it is waiting now.
    fn waited_by(&self, now: Instant) -> Option<Duration> {
        self.waiting_since.map(|since| self.waited + now.saturating_duration_since(since))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// Takes one unit for each of the hosts, in order.
    fn take(capacity: &Capacity, hosts: &[u8]) -> Vec<(Holder, Lease)> {
        let take = |&host| {
            let holder = Holder::at([10, 0, 0, host].into());
            (holder.clone(), capacity.take(&holder, 1).unwrap())
        };
        hosts.iter().map(take).collect()
    }

    /// The positions of those that were evicted since this was last asked.
    fn evicted(held: &[(Holder, Lease)]) -> Vec<usize> {
        let is_evicted = |&index: &usize| {
            held[index].0.unless_evicted(std::future::pending::<()>()).now_or_never().is_some()
        };
        (0..held.len()).filter(is_evicted).collect()
    }

    #[test]
    fn a_flood_evicts_only_its_own_and_never_the_older_half() {
        let capacity = Capacity::new(6, Duration::ZERO);
        let held = take(&capacity, &[1, 1, 1, 2, 3, 1]);
        let flood = take(&capacity, &[1; 100]);
        assert_eq!(evicted(&held), [5]);
        assert_eq!(evicted(&flood), Vec::from_iter(0..99));
    }

    #[test]
    fn the_holder_that_was_active_least_recently_goes_first() {
        let capacity = Capacity::new(4, Duration::ZERO);
        let held = take(&capacity, &[1; 4]);
        std::thread::sleep(Duration::from_millis(1));
        held[2].1.renew();
        take(&capacity, &[1]);
        assert_eq!(evicted(&held), [3]);
        assert!(!held[3].1.grow(0), "an evicted lease can take nothing more");
    }

    #[test]
    fn a_lease_that_is_resized_keeps_only_what_it_needs() {
        let (capacity, holder) =
            (Capacity::new(10, Duration::MAX), Holder::at([10, 0, 0, 1].into()));
        let lease = capacity.take(&holder, 8).unwrap();
        assert!(capacity.take(&holder, 3).is_none() && lease.resize(7));
        assert!(capacity.take(&holder, 4).is_none() && capacity.take(&holder, 3).is_some());
        assert!(lease.resize(10) && !lease.resize(11));
    }

    #[test]
    fn a_holder_is_safe_within_its_grace_and_while_it_waits_for_the_node() {
        for (grace, is_waiting) in [(Duration::MAX, true), (Duration::ZERO, false)] {
            let capacity = Capacity::new(2, grace);
            let mut held = take(&capacity, &[1, 1]);
            held[1].1.set_waiting(is_waiting);
            assert!(capacity.take(&held[0].0, 1).is_none() && evicted(&held).is_empty());
            held.pop();
            assert!(capacity.take(&held[0].0, 1).is_some());
        }
    }
}

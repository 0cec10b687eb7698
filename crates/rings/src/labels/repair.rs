//! What accounts do with their messages: the algorithm itself, with no thought for time.

use super::account::Opened;
use super::tables::Tables;
use super::{Message, News};

/// One worker's notes on the epoch that it is working on.
#[derive(Default)]
pub struct Repair {
    /// Accounts that may have changed ring, or have nothing left to remember.
    pub listed: Vec<u64>,
    /// `(account, neighbour)`: offers to be made once every loss is known.
    owed: Vec<(u64, u64)>,
    /// Messages to be sent.
    pub outbox: Vec<Message>,
}

impl Repair {
    /// Handles messages of one phase, all those for one account together.
    pub fn receive(&mut self, tables: &mut Tables, mut messages: Vec<Message>) {
        // The best offer comes first, so an account changes its label at most once a batch.
        messages.sort_unstable_by_key(|message| (message.to, message.news));
        for messages in messages.chunk_by(|one, other| one.to == other.to) {
            let mut opened = tables.open(messages[0].to);
            match messages[0].news {
                News::Offer { label, rank } => self.spread(&mut opened, label, rank, messages),
                News::Delta(_) | News::Lost => self.retract(&mut opened, messages),
            }
        }
    }

    /// Makes the first offers. Every label that is left is true by now, so none can go stale.
    pub fn begin_spreading(&mut self, tables: &mut Tables) {
        for (from, to) in std::mem::take(&mut self.owed) {
            let mut opened = tables.open(from);
            if !opened.account.silent && opened.link(to).is_some() {
                self.outbox.push(Message { to, from, news: offer(&opened) });
            }
        }
        for place in 0..self.listed.len() {
            let mut opened = tables.open(self.listed[place]);
            // An account with a smaller neighbour is sure to hear a better label than its own.
            if opened.account.silent && !has_smaller_neighbour(&mut opened) {
                self.speak(&mut opened);
            }
        }
    }

    fn retract(&mut self, opened: &mut Opened, messages: &[Message]) {
        // Additions go before removals, so that a link which is renewed keeps its support.
        for &Message { from, news, .. } in messages.iter().rev() {
            match news {
                News::Delta(delta) => self.change_link(opened, from, delta),
                News::Lost => self.hear_of_loss(opened, from),
                News::Offer { .. } => unreachable!("nothing is offered until every loss is known"),
            }
        }
        let account = &mut *opened.account;
        if account.supporters == 0 && account.label != opened.id {
            (account.label, account.rank, account.silent) = (opened.id, 0, true);
            self.tell_all_but_supporters(opened, News::Lost);
        }
        if opened.account.silent || opened.account.is_blank() {
            self.list(opened);
        }
    }

    fn change_link(&mut self, opened: &mut Opened, neighbour: u64, delta: i8) {
        let (before, after) = opened.add(neighbour, delta);
        opened.account.supporters -= u32::from(before.supports() && !after.supports());
        if before.exists() || !after.exists() {
            return;
        }
        if !opened.account.silent {
            self.owed.push((opened.id, neighbour));
        } else if opened.account.ring != opened.id {
            // The two ends see an epoch's deltas in different orders. The other may never have
            // seen this link gone, and so may still count on an account that was lost meanwhile.
            self.outbox.push(Message { to: neighbour, from: opened.id, news: News::Lost });
        }
    }

    fn hear_of_loss(&mut self, opened: &mut Opened, neighbour: u64) {
        if !opened.account.silent
            && let Some(link) = opened.link(neighbour)
        {
            let supported = link.set_supports(false);
            opened.account.supporters -= u32::from(supported);
            self.owed.push((opened.id, neighbour));
        }
    }

    /// `label` and `rank` are those of the best of `offers`.
    fn spread(&mut self, opened: &mut Opened, label: u64, rank: u64, offers: &[Message]) {
        let better = label < opened.account.label;
        if better {
            if opened.account.supporters > 0 {
                opened.for_each_link(|link| _ = link.set_supports(false));
            }
            let account = &mut *opened.account;
            (account.label, account.rank, account.supporters) = (label, rank + 1, 0);
        }
        // Ids break ties between ranks, so one end of every link supports the other.
        let (own_label, own_place) = (opened.account.label, (opened.account.rank, opened.id));
        for &Message { from, news, .. } in offers {
            if let News::Offer { label, rank } = news
                && label == own_label
                && (rank, from) < own_place
            {
                let link = opened.link(from).expect("both ends of a link agree by now");
                let known = link.set_supports(true);
                opened.account.supporters += u32::from(!known);
            }
        }
        if better {
            self.list(opened);
            self.speak(opened);
        }
    }

    fn speak(&mut self, opened: &mut Opened) {
        opened.account.silent = false;
        self.tell_all_but_supporters(opened, offer(opened));
    }

    fn tell_all_but_supporters(&mut self, opened: &mut Opened, news: News) {
        let from = opened.id;
        opened.for_each_link(|link| {
            if !link.supports() {
                self.outbox.push(Message { to: link.neighbour, from, news });
            }
        });
    }

    fn list(&mut self, opened: &mut Opened) {
        if !std::mem::replace(&mut opened.account.listed, true) {
            self.listed.push(opened.id);
        }
    }
}

fn offer(opened: &Opened) -> News {
    News::Offer { label: opened.account.label, rank: opened.account.rank }
}

fn has_smaller_neighbour(opened: &mut Opened) -> bool {
    let (id, mut found) = (opened.id, false);
    opened.for_each_link(|link| found |= link.neighbour < id);
    found
}

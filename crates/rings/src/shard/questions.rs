//! Sends a shard's [questions](super::wishes) about classes, and answers those of others.

use super::Shard;
use crate::fetch::GROUP;
use crate::ids::{Home, Slot};
use crate::message::Message;

impl Shard<'_> {
    /// See [`Wishes::asks_from`](super::wishes::Wishes::asks_from).
    pub fn ask_from(&mut self, moved: usize) {
        self.derived.sharing.wishes.asks_from = moved;
    }

    /// Call it after a repair.
    pub fn send_questions(&mut self, out: &mut Vec<Message>) {
        let (graph, from) = (self.forest.graph(), self.saved.me);
        out.extend(self.derived.sharing.wishes.questions.drain(..).map(|slot| {
            let (account, to) = (graph.at(slot).id, graph.at(slot).home().expect("it is a ghost"));
            Message::Question { to, account, from, slot }
        }));
    }

    /// Each question is of an account whose home is here, from a worker that has it in some slot.
    pub fn answer(&self, questions: &[(u64, Home, Slot)], out: &mut Vec<Message>) {
        for group in questions.chunks(GROUP) {
            let mut slots = [0; GROUP];
            group.iter().for_each(|it| self.prefetch_slot(it.0));
            group
                .iter()
                .zip(&mut slots)
                .for_each(|(it, slot)| *slot = self.slot_of(it.0).unwrap_or(0));
            let classes = self.derived.sharing.classes_beside(&self.forest, &slots[..group.len()]);
            let answer = |(&(_, to, slot), class)| Message::Answer { to, slot, class };
            out.extend(group.iter().zip(classes).map(answer));
        }
    }

    pub fn hear_answer(&mut self, slot: Slot, class: u32) {
        self.derived.sharing.wishes.answers.push((slot, class));
    }
}

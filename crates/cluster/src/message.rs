//! What nodes say to each other, apart from the dataflow's own packets.
//!
//! Any message may be lost, repeated or reordered. Each is therefore either repeated on a timer
//! (reports, pings, questions) or repaired by one that is (announcements).

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::{self as ledger, Urgency};
use tidewater_progress::Generation;

use crate::Announcement;
use crate::lookup::{Answer, Question};
use crate::report::{Bulletin, Report};

/// An answer of this size or more yields to the dataflow.
const BULK_BYTES: usize = 256 << 10;

/// A message from one node to another.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Message(pub(crate) Body);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Body {
    Ledger(ledger::Message),
    Report(Box<Report>),
    Bulletin(Bulletin),
    /// The time, if the sender wants to measure the round trip, is only echoed.
    Ping {
        sent_micros: Option<u64>,
    },
    Pong {
        sent_micros: Option<u64>,
    },
    /// From a seat to a node outside its generation: we have just completed these epochs.
    Completed(Generation, Vec<Announcement>),
    /// Announcements that the receiver was found to lack.
    Missed(Vec<Announcement>),
    Question(Question),
    Answer(Answer),
}

impl Message {
    /// About how many bytes it takes, without encoding it.
    pub fn size(&self) -> usize {
        self.0.size()
    }
}

impl Body {
    fn size(&self) -> usize {
        match self {
            Body::Ledger(message) => message.size(),
            Body::Ping { .. } | Body::Pong { .. } => 10,
            Body::Report(_) | Body::Bulletin(_) => 64,
            Body::Completed(_, list) | Body::Missed(list) => 16 + size_of_val(list.as_slice()),
            Body::Question(question) => 64 + question.ask.question.len(),
            Body::Answer(answer) => 32 + answer.size(),
        }
    }

    pub(crate) fn urgency(&self) -> Urgency {
        if self.size() < BULK_BYTES { Urgency::Urgent } else { Urgency::Bulk }
    }
}

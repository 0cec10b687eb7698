//! The large messages that a leader has on their way to its followers.
//!
//! Small messages overtake large ones, and nothing says how long one may be queued. So the rule is that of the
//! fragments: **only a question follows a large message, in the same lane, and the message is sent again only
//! if the answer shows it lost.** A follower therefore has at most one on its way, however slow the link.

use std::collections::BTreeMap;

use crate::message::{Kind, RaftMessage};
use crate::position::HashedPosition;
use crate::{NodeId, Urgency};

/// Entries or a snapshot that a follower has yet to confirm.
pub(super) struct Transfer {
    /// The index that its entries follow, if it is one message of those.
    pub after: Option<u64>,
    /// Where the follower's log will end once it has them.
    pub end: HashedPosition,
    pub urgency: Urgency,
}

/// What a follower has said of its transfer.
pub(super) enum News {
    Arrived { end: u64 },
    Failed { rejected: u64 },
}

#[derive(Default)]
pub(super) struct Transfers {
    /// A later leader knows nothing of them, even if it is this node again.
    term: u64,
    /// Each with whether it has been asked after.
    by_follower: BTreeMap<NodeId, (Transfer, bool)>,
}

impl Transfers {
    pub fn has(&self, follower: NodeId, term: u64) -> bool {
        self.term == term && self.by_follower.contains_key(&follower)
    }

    pub fn begin(&mut self, follower: NodeId, term: u64, transfer: Transfer) {
        if std::mem::replace(&mut self.term, term) != term {
            self.by_follower.clear();
        }
        self.by_follower.insert(follower, (transfer, false));
    }

    /// An empty append, which the follower takes only if it has all of its transfer.
    pub fn question(&mut self, follower: NodeId, commit: u64) -> Option<(Urgency, RaftMessage)> {
        let (transfer, is_asked) = self.by_follower.get_mut(&follower)?;
        *is_asked = true;
        let kind = Kind::Append { after: transfer.end, entries: Vec::new(), commit };
        Some((transfer.urgency, RaftMessage { term: self.term, kind }))
    }

    /// Ends a follower's transfer, if its `answer` is about that. The questions about an earlier copy are
    /// answered together, so no rejection counts for this one until it has been asked after too.
    pub fn hear(&mut self, follower: NodeId, answer: &Kind) -> Option<News> {
        let (Transfer { after, end, .. }, is_asked) = self.by_follower.get(&follower)?;
        let end = end.at.index;
        let news = match *answer {
            Kind::Appended { index } if index >= end => News::Arrived { end },
            Kind::Rejected { index, .. } if Some(index) == *after || index == end && *is_asked => {
                News::Failed { rejected: index }
            }
            _ => return None,
        };
        self.by_follower.remove(&follower);
        Some(news)
    }
}

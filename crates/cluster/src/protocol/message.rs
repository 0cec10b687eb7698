//! What nodes say to each other, apart from the dataflow's own packets.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_ledger::{
    self as ledger, BlobId, Credentials, Cut, NewChunk, NodeId, SECTIONS_FORMAT, Urgency,
};
use tidewater_progress::{Epoch, Generation};

use super::{
    Answer, Heartbeat, HeartbeatReply, HeartbeatSections, Lane, Notice, Question, QuestionId,
    ReplySections,
};

/// A longer message is a payload, however urgent it is. Whatever must not overtake one has to be a payload too.
const CONTROL_BYTES: usize = 64 << 10;
/// An answer of this size or more yields to the dataflow.
const BULK_BYTES: usize = 256 << 10;
/// An answer of this size or more avoids relays, so that its asker sees it coming.
const DIRECT_BYTES: usize = 4 << 20;
const CREDENTIALS_BYTES: usize = 42;

/// A message from one node to another.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Message(pub(crate) Wire);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Wire {
    Direct(Content),
    Bundle(Bundle),
    /// Between the hosts of nodes that are restoring a backup, and so have no cluster yet.
    Restore(Bytes),
    /// Between the hosts of nodes of one build, about a [round](crate::Round) of questions. From format 20 on.
    Round(Bytes),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Content {
    /// This has its sender's credentials within it.
    Ledger(ledger::Message),
    Node(Credentials, Box<Body>),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Body {
    /// To a relay, and from there or direct to the leader.
    HeartbeatToRelay(Box<Heartbeat>) = 0,
    Heartbeats(Vec<(NodeId, Heartbeat)>) = 1,
    /// The leader's answer to those, or a relay's copy for each node whose heartbeat it carried.
    HeartbeatReply {
        reply: Box<HeartbeatReply>,
        is_relayed: bool,
    } = 2,
    /// From the leader: your heartbeats are not getting through.
    BypassRelay = 3,
    /// The time, if the sender wants to measure the round trip, is only echoed.
    Ping {
        sent_micros: Option<u64>,
    } = 4,
    Pong {
        sent_micros: Option<u64>,
        /// No leader would then reach the sender, however sound its links.
        has_stalled_log: bool,
    } = 5,
    /// From a member to a node outside its generation: how far that generation has come.
    Completed(Completed) = 6,
    Question(Question) = 7,
    Answer(Answer) = 8,
    Notice(Notice) = 9,
    /// Tests a link that has lost packets. The time is only echoed, and the ballast only takes room.
    Probe {
        sent_micros: u64,
        ballast: Vec<u8>,
    } = 10,
    ProbeReply {
        sent_micros: u64,
    } = 11,
    /// Before a handover: read back your fragments, unless you have since applying this log index.
    ReadBack {
        since: u64,
    } = 12,
    /// The blobs of which the sender has no sound fragment, once it has done that.
    ReadBackReply {
        since: u64,
        lacking: Option<Vec<BlobId>>,
    } = 13,
    Detour(Detour) = 14,
    /// The first three, as they travel from format 19 on. Only [`Body::in_format`] makes these.
    HeartbeatToRelayWith(Box<Heartbeat>, Box<HeartbeatSections>) = 15,
    HeartbeatsWith(Vec<(HeartbeatSections, NodeId, Heartbeat)>) = 16,
    HeartbeatReplyWith(Box<HeartbeatReply>, bool, Box<ReplySections>) = 17,
    /// A long read is still using this epoch.
    Hold(Epoch) = 20,
    /// The same small test for every node, while an epoch is overdue. From format 17 on.
    Checkup {
        sent_micros: u64,
        ballast: Vec<u8>,
    } = 30,
    /// Echoes both, and says for how long the sender's workers have had work and finished no step.
    CheckupReply {
        sent_micros: u64,
        stalled_micros: u64,
        ballast: Vec<u8>,
    } = 31,
    /// From a member to its delegate: store these as one blob. From format 19 on.
    Chunks(Cut, Vec<NewChunk>) = 50,
}

/// How two nodes agree to talk through a third.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Detour {
    /// From a node that hears no leader. Only a neighbour that does will answer.
    WhoLeads = 0,
    Leads(NodeId) = 1,
    /// To the third node, and from there to the far end.
    Hello {
        from: NodeId,
        to: NodeId,
        is_reply: bool,
        hello: Box<ledger::Hello>,
    } = 2,
}

/// A member's news. It only steers look-ups and checkpoints, and announces nothing.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Completed {
    pub generation: Generation,
    /// The first epoch that the member has not completed.
    pub unfinished: Epoch,
}

/// A message on its way through a relay.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Envelope {
    pub from: NodeId,
    pub to: NodeId,
    /// It then counts only after a hello that came the same way.
    pub is_on_a_detour: bool,
    pub content: Content,
}

/// What one neighbour sends another.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bundle {
    /// That of all its envelopes.
    pub lane: Lane,
    /// For its receipt, if it needs one.
    pub number: Option<u64>,
    pub receipts: Vec<u64>,
    pub envelopes: Vec<Envelope>,
}

/// An answer to a look-up, of which only the start has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArrivingAnswer(pub(crate) QuestionId);

impl ArrivingAnswer {
    /// The tags of [`Wire::Direct`], [`Content::Node`] and [`Body::Answer`].
    const TAGS: [u8; 3] = [0, 1, 8];

    /// The answer whose [encoding](Message::encode) begins so, unless it is some other message's.
    pub fn beginning(mut start: &[u8]) -> Option<ArrivingAnswer> {
        let (wire, content, _, body, id): (u8, u8, Credentials, u8, QuestionId) =
            BorshDeserialize::deserialize(&mut start).ok()?;
        ([wire, content, body] == Self::TAGS).then_some(ArrivingAnswer(id))
    }
}

impl Message {
    /// A message for the host of another node that restores the same backup.
    pub fn of_restore(bytes: Bytes) -> Message {
        Message(Wire::Restore(bytes))
    }

    /// The bytes of such a message. A node ignores it.
    pub fn for_restore(&self) -> Option<&Bytes> {
        if let Wire::Restore(bytes) = &self.0 { Some(bytes) } else { None }
    }

    /// A message for the host of another node, about a [round](crate::Round) of questions.
    pub fn of_round(bytes: Bytes) -> Message {
        Message(Wire::Round(bytes))
    }

    /// The bytes of such a message. A node ignores it.
    pub fn for_round(&self) -> Option<&Bytes> {
        if let Wire::Round(bytes) = &self.0 { Some(bytes) } else { None }
    }

    /// About how many bytes it takes, without encoding it.
    pub fn size(&self) -> usize {
        match &self.0 {
            Wire::Direct(content) => content.size(),
            Wire::Bundle(bundle) => bundle.size(),
            Wire::Restore(bytes) | Wire::Round(bytes) => bytes.len(),
        }
    }

    /// What a trace calls it. A bundle is named for the last message in it.
    pub fn label(&self) -> ledger::Label {
        match &self.0 {
            Wire::Direct(content) => content.label(),
            Wire::Bundle(it) => it.envelopes.last().map_or(("receipt", 0), |it| it.content.label()),
            Wire::Restore(_) => ("restore", 0),
            Wire::Round(_) => ("round of look-ups", 0),
        }
    }

    /// The length of each fragment or chunk that it carries.
    pub fn fragment_lengths(&self) -> Vec<usize> {
        let lengths = |content: &Content| match content {
            Content::Ledger(message) => message.fragment_lengths(),
            Content::Node(_, body) => match &**body {
                Body::Chunks(_, chunks) => chunks.iter().map(|it| it.bytes.len()).collect(),
                _ => Vec::new(),
            },
        };
        match &self.0 {
            Wire::Direct(content) => lengths(content),
            Wire::Restore(_) | Wire::Round(_) => Vec::new(),
            Wire::Bundle(bundle) => {
                bundle.envelopes.iter().flat_map(|it| lengths(&it.content)).collect()
            }
        }
    }

    /// The lane that it belongs in.
    pub fn lane(&self, urgency: Urgency) -> Lane {
        if let Wire::Bundle(bundle) = &self.0 {
            return bundle.lane;
        }
        let is_payload = self.for_ledger().is_some_and(ledger::Message::is_payload);
        match urgency {
            Urgency::Bulk => Lane::Bulk,
            Urgency::Urgent if is_payload || self.size() > CONTROL_BYTES => Lane::Payload,
            Urgency::Urgent => Lane::Control,
        }
    }

    /// The fragment, or the snapshot of the ledger, with which it ends.
    pub fn tail(&self) -> Option<&Bytes> {
        let message = self.for_ledger()?;
        message.fragment().or(message.snapshot())
    }

    /// Its encoding in two parts, of which the second is that tail, uncopied.
    pub fn encode(&self) -> [Bytes; 2] {
        let Some(tail) = self.tail() else {
            let mut bytes = Vec::with_capacity(self.size() + 64);
            borsh::to_writer(&mut bytes, self).expect("a message fits in memory");
            return [bytes.into(), Bytes::new()];
        };
        let len = borsh::object_length(self).expect("a message fits in memory");
        let mut head = vec![0; len - tail.len()];
        // This runs out of room just where the tail begins.
        borsh::to_writer(head.as_mut_slice(), self).ok();
        [head.into(), tail.clone()]
    }

    fn for_ledger(&self) -> Option<&ledger::Message> {
        if let Wire::Direct(Content::Ledger(message)) = &self.0 { Some(message) } else { None }
    }
}

impl Envelope {
    pub fn size(&self) -> usize {
        9 + self.content.size()
    }
}

impl Bundle {
    pub fn size(&self) -> usize {
        18 + 8 * self.receipts.len() + self.envelopes.iter().map(Envelope::size).sum::<usize>()
    }
}

impl From<Content> for Message {
    fn from(content: Content) -> Message {
        Message(Wire::Direct(content))
    }
}

impl Content {
    fn label(&self) -> ledger::Label {
        match self {
            Content::Ledger(message) => message.label(),
            Content::Node(_, body) => match **body {
                Body::Ping { .. } | Body::Pong { .. } => ("ping", 0),
                Body::Probe { .. } | Body::ProbeReply { .. } => ("link probe", 0),
                Body::Checkup { .. } | Body::CheckupReply { .. } => ("checkup", 0),
                Body::Question(_) | Body::Answer(_) | Body::Notice(_) => ("look-up", 0),
                Body::Completed(_) => ("completed", 0),
                Body::Chunks(..) => ("chunks", 0),
                _ => ("health", 0),
            },
        }
    }

    /// Whether it is there to test a link, and so takes no relay even if that link is broken.
    pub(crate) fn tests_a_link(&self) -> bool {
        use Body::{Detour, Ping, Pong, Probe, ProbeReply};
        let Content::Node(_, body) = self else { return false };
        matches!(**body, Ping { .. } | Pong { .. } | Probe { .. } | ProbeReply { .. } | Detour(_))
            || matches!(**body, Body::Checkup { .. } | Body::CheckupReply { .. })
    }

    pub(crate) fn confirms_bulk(&self) -> bool {
        matches!(self, Content::Ledger(message) if message.confirms_bulk())
    }

    /// Whether it is a holder's answer, which goes back by the way that the question came.
    pub(crate) fn comes_from_a_holder(&self) -> bool {
        matches!(self, Content::Ledger(it) if it.confirms_bulk() || it.answers_a_ping())
    }

    /// Whether it is one of the small messages that go with bulk, and so should share its relays and receipts.
    pub(crate) fn accompanies_bulk(&self) -> bool {
        self.comes_from_a_holder() || matches!(self, Content::Ledger(it) if it.pings_a_holder())
    }

    /// Whether it takes a relay only if its link is broken. A snapshot is copied into each bundle, and the
    /// question about one must keep behind it.
    pub(crate) fn is_best_sent_direct(&self, lane: Lane) -> bool {
        match self {
            Content::Ledger(it) if it.asks_after_the_log() => lane == Lane::Bulk,
            Content::Ledger(it) => it.snapshot().is_some() || it.links_relay_and_origin(),
            Content::Node(_, body) => match &**body {
                Body::Answer(answer) => answer.size() >= DIRECT_BYTES,
                body => matches!(body, Body::Chunks(..)),
            },
        }
    }

    fn size(&self) -> usize {
        match self {
            Content::Ledger(message) => message.size(),
            Content::Node(_, body) => CREDENTIALS_BYTES + body.size(),
        }
    }
}

impl Body {
    /// What is sent in a cluster of this `format`. Before format 19, that is without any sections.
    pub fn in_format(self, format: u32) -> Body {
        use std::mem::take;
        match self {
            plain if format < SECTIONS_FORMAT => plain,
            Body::HeartbeatToRelay(mut heartbeat) => {
                let sections = take(&mut heartbeat.sections).into();
                Body::HeartbeatToRelayWith(heartbeat, sections)
            }
            Body::Heartbeats(all) => {
                let all = all.into_iter().map(|(node, mut it)| (take(&mut it.sections), node, it));
                Body::HeartbeatsWith(all.collect())
            }
            Body::HeartbeatReply { mut reply, is_relayed } => {
                let sections = take(&mut reply.sections).into();
                Body::HeartbeatReplyWith(reply, is_relayed, sections)
            }
            other => other,
        }
    }

    /// Undoes that.
    pub fn received(self) -> Body {
        match self {
            Body::HeartbeatToRelayWith(mut heartbeat, sections) => {
                heartbeat.sections = *sections;
                Body::HeartbeatToRelay(heartbeat)
            }
            Body::HeartbeatsWith(all) => {
                let join = |(sections, node, it)| (node, Heartbeat { sections, ..it });
                Body::Heartbeats(all.into_iter().map(join).collect())
            }
            Body::HeartbeatReplyWith(mut reply, is_relayed, sections) => {
                reply.sections = *sections;
                Body::HeartbeatReply { reply, is_relayed }
            }
            other => other,
        }
    }

    pub(crate) fn size(&self) -> usize {
        match self {
            Body::Ping { .. } | Body::Pong { .. } | Body::BypassRelay => 10,
            Body::Probe { ballast, .. } | Body::Checkup { ballast, .. } => 13 + ballast.len(),
            Body::CheckupReply { ballast, .. } => 21 + ballast.len(),
            Body::ProbeReply { .. } | Body::ReadBack { .. } => 9,
            Body::ReadBackReply { lacking, .. } => 14 + lacking.as_deref().map_or(0, size_of_val),
            Body::HeartbeatToRelay(_) | Body::HeartbeatReply { .. } => 80,
            Body::HeartbeatToRelayWith(..) | Body::HeartbeatReplyWith(..) => 80,
            Body::Heartbeats(heartbeats) => 80 * heartbeats.len(),
            Body::HeartbeatsWith(heartbeats) => 80 * heartbeats.len(),
            Body::Completed(_) | Body::Hold(_) => 16,
            Body::Notice(_) => 18,
            Body::Detour(Detour::Hello { .. }) => 160,
            Body::Detour(_) => 6,
            Body::Question(question) => 64 + question.ask.question.len(),
            Body::Answer(answer) => 32 + answer.size(),
            Body::Chunks(_, chunks) => chunks.iter().map(|it| 64 + it.bytes.len()).sum(),
        }
    }

    pub(crate) fn urgency(&self) -> Urgency {
        let is_bulk = self.size() >= BULK_BYTES || matches!(self, Body::Chunks(..));
        if is_bulk { Urgency::Bulk } else { Urgency::Urgent }
    }
}

//! How urgent a message between nodes is. The transport orders by it, and the metrics count by it.

/// The kinds of traffic between nodes, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    /// Small messages that something is waiting for: votes, commits, questions.
    Control,
    /// Records and progress, from one engine to another.
    Dataflow,
    /// Large messages that something is waiting for: fragments of batches, long answers.
    Payload,
    /// Checkpoints and repair.
    Bulk,
}

impl Lane {
    pub(crate) const ALL: [Lane; 4] = [Lane::Control, Lane::Dataflow, Lane::Payload, Lane::Bulk];
}

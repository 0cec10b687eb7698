//! What subsystems have added to the heartbeat and its reply since format 19. Each addition is one line here.
//!
//! Until the cluster has that format no section is sent, so a section's default must mean that nothing was said.

tidewater_ledger::sections! {
    /// What a node tells the leader.
    pub(crate) struct HeartbeatSections {
        // 32 to 39: order and time.

        // 41 to 44: backups and the archive.

        // 47 to 49: builds.

        // 50 to 59: checkpoints.

        // 60 to 69: admission.
        62 => lacks_memory: bool,

        // 72 to 79: tokens.

        // 80 to 89: topology and health.

        // 90 to 99: sources and keys.

        // 100 to 109: views.
    }
}

tidewater_ledger::sections! {
    /// What the leader tells every node. It replies only while some of its news is not at the default.
    pub(crate) struct ReplySections {
        // 32 to 39: order and time.

        // 41 to 44: backups and the archive.

        // 47 to 49: builds.

        // 50 to 59: checkpoints.
        50 => most_input: Option<u64>,

        // 60 to 69: admission.
        61 => room_for_history: Option<u64>,

        // 72 to 79: tokens.

        // 80 to 89: topology and health.

        // 90 to 99: sources and keys.

        // 100 to 109: views.
    }
}

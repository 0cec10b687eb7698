//! The parts of the state that came with format 19 or later. Each is one line here, and a file of its own.

crate::sections! {
    /// Each must stay at its default until the cluster has the format that brought it.
    pub(crate) struct Sections {
        // 32 to 39: order and time.
        32 => leaps: super::leaps::Leaps,
        // What the clocks read, while the cluster keeps its own time.
        33 => departed_clocks: Option<crate::Timestamp>,

        // 41 to 44: backups and the archive.
        41 => kept_backups: super::backups::KeptBackups,

        // 47 to 49: builds.
        // The build that an operator has allowed to begin a new history.
        47 => may_begin_history: Option<crate::Build>,

        // 50 to 59: checkpoints.
        50 => lookahead: super::lookahead::Lookahead,

        // 60 to 69: admission.
        60 => time_limit: Option<crate::Timestamp>,

        // 72 to 79: tokens.
        72 => narrow_loads: super::owners::narrow_loads::NarrowLoads,

        // 80 to 89: topology and health.
        80 => arrangement: super::arrangement::Arrangement,
        81 => reliance: super::reliance::Reliance,
        85 => rearrangements: u64,

        // 90 to 99: sources and keys.

        // 100 to 109: views.

        // 110 to 126: others.
        124 => id_ages: super::batch_ids::ages::IdAges,

        // How many of the rehearsed format's commands have been applied.
        #[cfg(feature = "planted-bugs")]
        255 => rehearsals: Option<u64>,
    }
}

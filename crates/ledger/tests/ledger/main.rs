//! The ledger's promises, told as stories about a simulated cluster.

mod batches;
mod catching_up;
mod checkpoints;
mod churn;
mod copies;
mod disks;
mod forming;
mod handovers;
mod handshakes;
mod kept_checkpoints;
mod majorities;
mod peers_ahead;
mod producers;
mod random_faults;
mod resizing;
mod rivals;
mod rollbacks;
mod rot;
mod salvage;
mod second_clusters;
mod slow_disks;
mod slow_links;
mod strangers;
mod timed_closes;
mod whole;
mod world;

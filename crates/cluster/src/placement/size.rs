//! How many nodes a replica runs on.
//!
//! Each further member adds packets to every hop of an epoch, and another machine to wait for. So in a
//! large cluster a replica's size follows its workers, which stand for the load, and the other nodes are
//! [spares](super::spares). `journal/replica-size.md` has the figures.

use tidewater_ledger::Topology;

use crate::config::Config;

/// Above 128 nodes. In a smaller cluster, a member has a worker for each core.
const WORKERS_PER_SMALL_MEMBER: u32 = 8;
/// A replica may have so many members however few workers it has, or half as many up to 128 nodes.
const LEAST_LIMIT: u32 = 16;

const ASSUMED_CORES: u32 = 4;
/// These carry two million changes a second. More would mean larger replicas, and so later announcements.
const ENOUGH_WORKERS: u32 = 512;
/// Of small machines, only the quickest third should be members.
const WORKERS_ON_SMALL_MACHINES: u32 = 36 * WORKERS_PER_SMALL_MEMBER;

/// So many members of 4 cores compute and save two million changes a second, with enough to spare to catch up:
/// see `journal/where-the-time-goes.md`.
const ENOUGH_MEMBERS: u32 = 23;
/// One may be away for a swap, and another busy saving. With more replicas of that size, 128 nodes would have too
/// few spares to take the place of slow members.
const ENOUGH_REPLICAS: u32 = 4;

/// The replicas that suit so many machines in so many zones: see `journal/replicas.md`.
pub fn usual_replicas(hosts: u32, zones: u32) -> u32 {
    let topology = Topology::of(hosts);
    if zones <= 1 && !topology.is_sparse() && hosts >= ENOUGH_REPLICAS * ENOUGH_MEMBERS {
        return ENOUGH_REPLICAS;
    }
    zones.max(if topology.fails_often() { 2 } else { 1 })
}

/// The workers that suit so many machines, of which nothing else is known.
pub fn usual_workers(hosts: u32, replicas: u32) -> u32 {
    if Topology::of(hosts).limits_size_of(replicas) && !Topology::of(hosts).is_sparse() {
        // Fewer replicas share as many members between them.
        let enough = (ENOUGH_REPLICAS * ENOUGH_MEMBERS).div_ceil(replicas).max(ENOUGH_MEMBERS);
        return ASSUMED_CORES * hosts.div_ceil(replicas).min(enough);
    }
    let are_small = replicas > 1 && Topology::of(hosts).has_small_machines();
    let enough = if are_small { WORKERS_ON_SMALL_MACHINES } else { ENOUGH_WORKERS };
    // When replicas have lost too many nodes, a single one runs on all the rest.
    (ASSUMED_CORES * hosts).min(enough).max(hosts)
}

/// The most members of each replica while there are several. A lone replica has every node.
pub(crate) fn most_members(voters: u32, config: &Config) -> u32 {
    let founders = Topology::of(config.ledger.initial_nodes);
    let limit = match founders.is_sparse() {
        true => (config.workers / WORKERS_PER_SMALL_MEMBER).max(LEAST_LIMIT),
        false => (config.workers / ASSUMED_CORES).max(LEAST_LIMIT / 2),
    };
    let limit = limit.min(voters);
    // Nodes are added for their memory or their processors, so replicas grow with the cluster.
    let grown = (limit * voters).div_ceil(config.ledger.initial_nodes).max(limit);
    // A limit that left only a few nodes out would keep a replica from doing without its burdened ones.
    let is_limited =
        founders.limits_size_of(config.replicas) && grown < fewest_in_home(voters, config.replicas);
    if is_limited { grown } else { voters.div_ceil(config.replicas) }
}

/// The fewest nodes that a replica's home may have, of the cluster's `voters`, before it stops.
pub(super) fn fewest_in_home(voters: u32, replicas: u32) -> u32 {
    (3 * (voters / replicas)).div_ceil(4)
}

/// The fewest nodes that may be left to hold one copy of the job's state: a bare majority, or what is
/// left of one of several replicas' homes if that is fewer.
pub fn fewest_nodes(voters: u32, replicas: u32) -> u32 {
    let majority = voters / 2 + 1;
    if replicas > 1 { fewest_in_home(voters, replicas).clamp(1, majority) } else { majority }
}

/// The fewest members that a replica may have, and so the nodes on which its state must fit.
pub(crate) fn fewest_members(voters: u32, config: &Config) -> u32 {
    fewest_nodes(voters, config.replicas).min(most_members(voters, config)).max(1)
}

/// Whether a replica with so many `members` could do without one, or has many spares to take its place.
pub(crate) fn can_lose_a_member(members: u32, voters: u32, config: &Config) -> bool {
    members > fewest_members(voters, config)
        || most_members(voters, config) < voters / config.replicas
}

#[cfg(test)]
mod tests {
    use tidewater_ledger::NodeId;

    use super::*;

    /// The fewest and the most members, once so many `founders` have become so many `voters`.
    fn members(founders: u32, voters: u32, replicas: u32, workers: u32) -> [u32; 2] {
        let config = Config { replicas, ..Config::new(NodeId(0), founders, workers) };
        [fewest_members(voters, &config), most_members(voters, &config)]
    }

    #[test]
    fn by_default_hundreds_of_machines_leave_most_of_their_number_spare() {
        let most = |hosts| members(hosts, hosts, 2, usual_workers(hosts, 2))[1];
        assert_eq!([16, 128, 199, 250, 1000].map(most), [8, 64, 64, 36, 125]);
    }

    #[test]
    fn by_default_about_a_hundred_machines_race_four_replicas() {
        let layout = |(hosts, zones)| {
            let replicas = usual_replicas(hosts, zones);
            (replicas, members(hosts, hosts, replicas, usual_workers(hosts, replicas))[1])
        };
        let clusters = [(3, 3), (48, 0), (48, 3), (92, 0), (128, 0), (128, 3), (250, 0)];
        assert_eq!(
            clusters.map(layout),
            [(3, 1), (2, 24), (3, 16), (4, 23), (4, 23), (3, 31), (2, 36)]
        );
    }

    #[test]
    fn replicas_follow_their_workers_and_grow_with_the_cluster() {
        assert_eq!(members(128, 128, 2, 512), [48, 64]);
        assert_eq!(members(250, 250, 2, 512), [64, 64]);
        assert_eq!(members(128, 128, 2, 64), [48, 64]);
        assert_eq!(members(128, 128, 3, 64), [16, 16]);
        assert_eq!(members(128, 128, 7, 48), [12, 12]);
        assert_eq!(members(128, 128, 3, 512), [32, 43]);
        assert_eq!(members(250, 250, 2, 200), [25, 25]);
        assert_eq!(members(1000, 1000, 2, 1000), [125, 125]);
        assert_eq!(members(250, 250, 2, 1000), [94, 125]);
        assert_eq!(members(250, 250, 1, 1000), [126, 250]);
        assert_eq!(members(250, 500, 2, 512), [128, 128]);
        assert_eq!(members(16, 400, 2, 64), [150, 200]);
    }
}

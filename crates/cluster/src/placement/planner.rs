//! Decides which nodes should be members. A pure function, from a survey of the cluster to one change.
//!
//! Each replica has a *home*: its share of the nodes. That is [its zone](super::homes). Without zones, that of
//! replica `r` of `R` is at first the nodes whose id is `r` modulo `R`. A replica that has lost too much of its home stops, and the others carry on
//! undisturbed. If none is left, or the last must start again with a long replay, a single replica runs on every
//! node that remains. With one replica, only that applies. When it is split up again without zones, it keeps as many of its members as it can.
//!
//! In a large cluster a replica takes [only some](super::size) of the nodes that it could have.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tidewater_ledger::{Incarnation, Member, NodeId, Topology};
use tidewater_progress::Generation;

use super::cover::BadLinks;
use super::homes::{homes_by_zone, match_to_replicas};
use super::mixed::{Fit, Mixed};
use super::plan::Cause;
use super::size::fewest_in_home;
use super::spares::{Candidate, Incumbent, Threshold, choose_few, choose_members, most_spares};

/// Even a bare majority does without a few nodes that have this much of their time stolen, in percent.
const STARVED: u32 = 25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Presence {
    Present,
    /// It has missed a few heartbeats.
    Quiet,
    /// It has sent no heartbeat to this leader, or since it restarted, but still has time to.
    Expected,
    Gone,
}

#[derive(Clone, Debug)]
pub(crate) struct NodeHealth {
    /// Its latest start, by the ledger.
    pub incarnation: Option<Incarnation>,
    /// Its latest run that was told to stop, which is no fault of the node.
    pub stopped: Option<Incarnation>,
    /// Only a voter is given workers. One that is being removed keeps its own until the next change.
    pub is_voter: bool,
    pub zone: Option<usize>,
    pub presence: Presence,
    /// It reaches too few disks to read what it needs, or to store its part of a checkpoint.
    pub lacks_disks: bool,
    /// Its workers have run out of memory.
    pub lacks_memory: bool,
    /// How much less time it has for the job than the median node, in percent.
    pub burden: u32,
    /// The part of that which other tenants of its host are taking just now.
    pub stolen: u32,
    /// How much longer than the quickest node's its round trips are at their best, in percent.
    pub slowness: u32,
    /// All that other tenants take, in percent. It tells apart the nodes that have no burden.
    pub noise: u32,
    /// Whether it has the state of some workers, and whether the next generation could take that over.
    pub holds_workers: bool,
    pub can_roll_back: bool,
    /// How often it has lately cost a generation, and whether it must wait for that.
    pub penalty: u32,
    pub is_suppressed: bool,
    /// Whether it may all the same make up a replica, beside one that runs without it.
    pub may_stand_by: bool,
}

/// A replica's current generation. It has no members if the replica is not running.
#[derive(Clone, Debug, Default)]
pub(crate) struct Running {
    pub members: Vec<Member>,
    pub overtaken: bool,
    pub has_guessed_wrong: bool,
    pub threshold: Threshold,
    /// Its generation, if its state descends from the sealed checkpoint, so that its survivors can roll back.
    pub as_owner: Option<Generation>,
    /// Whether its workers were dealt unevenly for the sake of a quick restore, and should not stay so.
    pub is_lopsided: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Survey {
    pub leader: NodeId,
    pub nodes: Vec<NodeHealth>,
    /// Pairs of present nodes that cannot talk, the lower id first.
    pub broken_links: BTreeSet<(NodeId, NodeId)>,
    /// Those whose link loses far more than the usual one, or keeps breaking.
    pub poor_links: BTreeSet<(NodeId, NodeId)>,
    /// A member that has made its replica late by more than moving its workers would.
    pub straggler: Option<NodeId>,
    /// The nodes that an overdue epoch should do without, since they fail a test that a majority passes.
    pub failed_checkups: BTreeSet<NodeId>,
    /// Whether some saved data cannot be read, or no majority is free of damage. A generation that
    /// works may then hold the last copy, and no successor could be started, so it is not ended for
    /// any gain in speed or balance.
    pub has_unreadable: bool,
    /// Whether so much is unsaved that a recovery should have every node that it can get.
    pub has_long_replay: bool,
    /// How many replicas there are to be. Any further `replicas` are left from a time when there were more.
    pub wanted: usize,
    pub replicas: Vec<Running>,
    /// The most members that each of several replicas has.
    pub most_members: usize,
    /// The fewest nodes whose memory holds the state. Input keeps that within a home, but a home can shrink.
    pub fewest_that_hold: usize,
    /// Present while nodes or generations of two builds are there.
    pub mixed: Option<Mixed>,
}

/// A replica's next generation.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Change {
    pub replica: u32,
    /// Empty to stop the replica.
    pub members: Vec<Member>,
    /// The nodes that could as well be members, but for their burdens.
    pub spares: Vec<Member>,
    /// Whether the replica is getting nowhere as it is.
    pub is_urgent: bool,
    /// Whether every replica of a large cluster is, and this one is to be mended first. If it has memory to spare, all
    /// that counts then is how soon it can announce.
    pub is_awaited: bool,
    pub blamed: Vec<(NodeId, Cause)>,
    pub reason: String,
}

/// Why a generation cannot go on.
struct Fault {
    blamed: Vec<(NodeId, Cause)>,
    reason: String,
}

pub(crate) fn next_change(survey: &Survey) -> Option<Change> {
    let partitioned = survey.partitioned();
    let faults: Vec<_> = survey.replicas.iter().map(|it| survey.fault(it, &partitioned)).collect();
    let mut layout = survey.layout(&partitioned)?;
    layout.resize(survey.replicas.len(), BTreeSet::new());
    let is_divided = layout.iter().filter(|wanted| !wanted.is_empty()).count() > 1;
    // Any other must fetch all of its state. Of several owners, the younger may have yet to restore.
    let owners = survey.replicas.iter().zip(0..).filter_map(|(it, at)| Some((it.as_owner?, at)));
    let quickest = owners.min().map(|(_, replica)| replica);
    let is_stalled =
        survey.replicas.iter().zip(&faults).all(|(it, why)| it.members.is_empty() || why.is_some());
    // When replicas merge, most workers move whatever is done.
    let keeps_its_home = is_divided || survey.wanted == 1;
    let awaited = quickest
        .filter(|_| is_stalled && keeps_its_home && Topology::of(survey.voters()).has_spares());
    let (mut changes, mut stops) = (Vec::new(), Vec::new());
    for (replica, (home, fault)) in layout.into_iter().zip(faults).enumerate() {
        let Running { members: current, threshold, is_lopsided, .. } = &survey.replicas[replica];
        let is_awaited = awaited == Some(replica as u32) && !home.is_empty();
        let is_sound = fault.is_none() && !current.is_empty();
        let wanted = survey.without_spares(
            home.clone(),
            (is_divided, is_awaited),
            is_sound.then_some(&survey.replicas[replica]),
        );
        let is_unchanged = wanted == current.iter().map(|member| member.node).collect()
            && !(*is_lopsided && threshold.allows_a_swap());
        let others = survey.replicas.iter().enumerate().filter(|it| it.0 != replica);
        let is_blocked = others.flat_map(|it| &it.1.members).any(|it| wanted.contains(&it.node));
        // When nodes change homes, replicas can each wait for another's. One must stop first, and
        // a broken one at once: it may have a checkpoint pending, which the others would wait for.
        if is_blocked && (is_divided || (survey.has_unreadable && !current.is_empty())) {
            let stop = Change {
                replica: replica as u32,
                members: Vec::new(),
                spares: Vec::new(),
                is_urgent: fault.is_some(),
                is_awaited: false,
                blamed: Vec::new(),
                reason: "making way for another replica".to_owned(),
            };
            let is_in_the_way = current.iter().any(|member| !wanted.contains(&member.node));
            stops.extend((stop.is_urgent || is_in_the_way).then_some(stop));
        }
        if is_blocked || (is_unchanged && fault.is_none()) {
            continue;
        }
        let is_urgent = fault.is_some() || current.is_empty();
        let Fault { blamed, reason } = fault.unwrap_or_else(|| {
            let reason = if current.is_empty() { "starting" } else { "rebalancing the workers" };
            Fault { blamed: Vec::new(), reason: reason.to_owned() }
        });
        let spares = home.difference(&wanted).filter_map(|&node| survey.member(node)).collect();
        // Input is admitted only for even shares, so uneven ones need room to spare.
        let is_awaited = is_awaited && wanted.len() >= 2 * survey.fewest_that_hold;
        let members = wanted.into_iter().filter_map(|node| survey.member(node)).collect();
        changes.push(Change {
            replica: replica as u32,
            members,
            spares,
            is_urgent,
            is_awaited,
            blamed,
            reason,
        });
    }
    // An optional change never stops the last replica that works: another must have started.
    let running = survey.replicas.iter().filter(|running| !running.members.is_empty()).count();
    changes.append(&mut stops);
    let is_surplus = |change: &Change| change.replica as usize >= survey.wanted;
    changes.retain(|it| it.is_urgent || !it.members.is_empty() || running > 1 || is_surplus(it));
    changes.retain(|change| change.is_urgent || !survey.has_unreadable);
    changes.into_iter().min_by_key(|it| {
        let is_quickest = Some(it.replica) == quickest && !it.members.is_empty();
        (!it.is_urgent, !if it.is_urgent { is_quickest } else { survey.is_pressing(it) })
    })
}

impl Survey {
    /// Whether a member, or any node at the very start, is neither here nor gone.
    pub fn awaits_a_node(&self) -> bool {
        let is_first = self.replicas.iter().all(|running| running.members.is_empty());
        self.ids().any(|node| {
            matches!(self.health(node).presence, Presence::Quiet | Presence::Expected)
                && (is_first || self.replica_of(node).is_some())
        })
    }

    /// Whether an optional change would give new members to a replica that no client would miss.
    pub fn is_pressing(&self, change: &Change) -> bool {
        let threshold = self.replicas[change.replica as usize].threshold;
        threshold.is_pressing && !change.members.is_empty() && self.mixed.is_none()
    }

    /// Whether a replica's generation cannot go on.
    pub fn is_broken(&self, replica: u32) -> bool {
        self.fault(&self.replicas[replica as usize], &self.partitioned()).is_some()
    }

    fn ids(&self) -> impl Iterator<Item = NodeId> {
        (0..self.nodes.len() as u32).map(NodeId).filter(|&node| self.health(node).is_voter)
    }

    fn voters(&self) -> usize {
        self.ids().count()
    }

    fn health(&self, node: NodeId) -> &NodeHealth {
        &self.nodes[node.0 as usize]
    }

    fn member(&self, node: NodeId) -> Option<Member> {
        self.health(node).incarnation.map(|incarnation| Member { node, incarnation })
    }

    fn replica_of(&self, node: NodeId) -> Option<usize> {
        self.replicas.iter().position(|it| it.members.iter().any(|member| member.node == node))
    }

    /// Whether this very run of the node is a member.
    fn is_member(&self, node: NodeId) -> bool {
        let member = self.member(node);
        self.replicas.iter().flat_map(|it| &it.members).any(|&it| Some(it) == member)
    }

    /// The same for every node, by id.
    fn who_is_member(&self) -> Vec<bool> {
        let mut is_member = vec![false; self.nodes.len()];
        for &member in self.replicas.iter().flat_map(|it| &it.members) {
            is_member[member.node.index()] |= self.member(member.node) == Some(member);
        }
        is_member
    }

    /// Those between voters. No other node is given workers, so to do without one costs a majority nothing.
    fn bad_links<'a>(&self, links: impl Iterator<Item = &'a (NodeId, NodeId)>) -> BadLinks {
        BadLinks::among(self.nodes.len(), links.copied().filter(|&it| self.is_between_voters(it)))
    }

    fn is_between_voters(&self, (one, other): (NodeId, NodeId)) -> bool {
        self.health(one).is_voter && self.health(other).is_voter
    }

    fn is_there(&self, node: NodeId) -> bool {
        matches!(self.health(node).presence, Presence::Present | Presence::Quiet)
    }

    /// How many more nodes are there than a majority, unless they are fewer.
    fn to_spare(&self) -> Option<usize> {
        self.ids().filter(|&node| self.is_there(node)).count().checked_sub(self.voters() / 2 + 1)
    }

    /// A small set of nodes without which all the rest can talk. A node without workers goes first,
    /// so that it never displaces one that is working; but not if that leaves less than a majority,
    /// for then the members that were spared may be unable to read the ledger's fragments.
    fn partitioned(&self) -> BTreeSet<NodeId> {
        let poorly_linked = self.poorly_linked();
        if !poorly_linked.is_empty() {
            return poorly_linked;
        }
        if self.broken_links.is_empty() {
            return BTreeSet::new();
        }
        let (links, is_member) = (self.bad_links(self.broken_links.iter()), self.who_is_member());
        let cover_sparing = |spares_members: bool| {
            links.cover(|node, degree| {
                let NodeHealth { lacks_disks, penalty, .. } = *self.health(node);
                let is_spared = spares_members && is_member[node.index()];
                (node != self.leader, lacks_disks, !is_spared, degree, penalty)
            })
        };
        let sparing_members = cover_sparing(true);
        if Some(sparing_members.len()) <= self.to_spare() {
            sparing_members
        } else {
            cover_sparing(false)
        }
    }

    /// The same if some links are poor, and otherwise empty. The nodes with the most bad links go
    /// first, even the leader, but no member while the members are a majority whose links are sound.
    /// None goes unless a majority is left, since a poor link is better than none.
    pub fn poorly_linked(&self) -> BTreeSet<NodeId> {
        if !self.poor_links.iter().any(|&link| self.is_between_voters(link)) {
            return BTreeSet::new();
        }
        let links = self.bad_links(self.poor_links.union(&self.broken_links));
        let is_member = self.who_is_member();
        let guilt = |node, degree| {
            let NodeHealth { lacks_disks, penalty, .. } = *self.health(node);
            (degree, node != self.leader, lacks_disks, !is_member[node.index()], penalty)
        };
        let if_few = |nodes: BTreeSet<_>| (Some(nodes.len()) <= self.to_spare()).then_some(nodes);
        let is_among_members =
            |&(one, other): &(NodeId, NodeId)| is_member[one.index()] && is_member[other.index()];
        let members = self.ids().filter(|&node| is_member[node.index()] && self.is_there(node));
        let are_members_sound = members.count() > self.voters() / 2
            && !self.poor_links.union(&self.broken_links).any(is_among_members);
        let sparing =
            || links.cover(|node, degree| (!is_member[node.index()], guilt(node, degree)));
        (are_members_sound.then(sparing).and_then(if_few))
            .or_else(|| if_few(links.cover(guilt)))
            .or_else(|| if_few(links.cover_around_the_best(guilt)))
            .or_else(|| links.cover_within(self.to_spare()?, guilt))
            .unwrap_or_default()
    }

    /// Whether a majority is there, and can all talk to each other.
    pub fn has_connected_majority(&self) -> bool {
        Some(self.partitioned().len()) <= self.to_spare()
    }

    /// Whether the node is here, and can reach the others.
    fn is_fit(&self, node: NodeId, partitioned: &BTreeSet<NodeId>) -> bool {
        self.is_there(node) && !partitioned.contains(&node)
    }

    /// The nodes that are too slow for workers, if a majority is left without them.
    fn relieved(&self, partitioned: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let is_sound = |node: &NodeId| {
            self.is_fit(*node, partitioned)
                && !self.health(*node).lacks_disks
                && !self.failed_checkups.contains(node)
        };
        if self.has_unreadable {
            BTreeSet::new()
        } else if !self.failed_checkups.is_empty()
            && self.ids().filter(is_sound).count() > self.voters() / 2
        {
            self.failed_checkups.clone()
        } else {
            self.spared_straggler(partitioned).into_iter().collect()
        }
    }

    /// The straggler, if it can be spared. When several nodes seem slow in turn, the fault is not
    /// theirs, so only about one in eight may be out.
    fn spared_straggler(&self, partitioned: &BTreeSet<NodeId>) -> Option<NodeId> {
        let straggler = self.straggler?;
        let fit = self.ids().filter(|&node| self.is_fit(node, partitioned));
        // In a large cluster, a spare is as good as a member.
        let (members, out): (Vec<_>, Vec<_>) = fit.partition(|&node| {
            (Topology::of(self.voters()).has_spares() && !self.health(node).is_suppressed)
                || self.is_member(node)
        });
        let can_spare =
            members.len() > self.voters() / 2 + 1 && out.len() < self.voters().div_ceil(8);
        can_spare.then_some(straggler)
    }

    /// Whether the node is to lose its workers for want of disks. If the rest are no majority, the
    /// fault is the cluster's, and another generation would do no better.
    fn is_cut_off_from_disks(&self, node: NodeId) -> bool {
        let lacks_disks = |&node: &NodeId| self.health(node).lacks_disks;
        lacks_disks(&node) && Some(self.ids().filter(lacks_disks).count()) <= self.to_spare()
    }

    /// The same for want of memory.
    fn is_out_of_memory(&self, node: NodeId) -> bool {
        let lacks_memory = |&node: &NodeId| self.health(node).lacks_memory;
        lacks_memory(&node) && Some(self.ids().filter(lacks_memory).count()) <= self.to_spare()
    }

    /// Whether a member that is no longer a voter has a bad link to another.
    fn is_leaving_and_cut_off(&self, node: NodeId, running: &Running) -> bool {
        let is_cut = |it: &Member| {
            let link = (node.min(it.node), node.max(it.node));
            self.broken_links.contains(&link) || self.poor_links.contains(&link)
        };
        !self.health(node).is_voter && running.members.iter().any(is_cut)
    }

    fn fault(&self, running: &Running, partitioned: &BTreeSet<NodeId>) -> Option<Fault> {
        let (mut blamed, mut has_poor_link) = (Vec::new(), vec![false; self.nodes.len()]);
        for end in self.poor_links.iter().flat_map(|&(one, other)| [one, other]) {
            has_poor_link[end.index()] = true;
        }
        let (mut stopped, relieved) = (None, self.relieved(partitioned));
        for &member in &running.members {
            let node = member.node;
            if self.health(node).stopped == Some(member.incarnation) {
                stopped = Some(node);
            } else if self.member(node) != Some(member) {
                blamed.push((node, Cause::Restarted));
            } else if self.health(node).presence == Presence::Gone {
                blamed.push((node, Cause::Silent));
            } else if self.is_cut_off_from_disks(node) {
                blamed.push((node, Cause::TooFewDisks));
            } else if self.is_out_of_memory(node) {
                blamed.push((node, Cause::OutOfMemory));
            } else if partitioned.contains(&node) || self.is_leaving_and_cut_off(node, running) {
                let is_poor = has_poor_link[node.index()];
                blamed.push((node, if is_poor { Cause::PoorLinks } else { Cause::Partitioned }));
            } else if relieved.contains(&node) {
                blamed.push((node, Cause::Slow));
            }
        }
        // The current build may have changed between a generation's proposal and its start.
        let is_of_another_build = |it: &Member| {
            self.mixed.iter().zip(self.replica_of(it.node)).any(|(mixed, replica)| {
                self.is_there(it.node)
                    && mixed.aside.contains(&it.node) != mixed.shadows.contains(&replica)
            })
        };
        let reason = match blamed.as_slice() {
            [] if self.mixed.is_some() && running.members.iter().any(is_of_another_build) => {
                "the build has changed".to_owned()
            }
            [] if running.has_guessed_wrong => {
                "it started early on a batch or a close that then turned out otherwise".to_owned()
            }
            [] if running.overtaken => "it fell behind another replica's checkpoint".to_owned(),
            [] => format!("node {} was stopped", stopped?),
            [(node, why)] => format!("node {node} {why}"),
            [(node, why), rest @ ..] => {
                format!("node {node} {why}, and {} more failed", rest.len())
            }
        };
        Some(Fault { blamed, reason })
    }

    /// The nodes that each replica should have, or `None` if too few are fit for any.
    fn layout(&self, partitioned: &BTreeSet<NodeId>) -> Option<Vec<BTreeSet<NodeId>>> {
        let relieved = self.relieved(partitioned);
        let is_fit = |&node: &NodeId| {
            self.is_fit(node, partitioned)
                && !relieved.contains(&node)
                && !self.is_cut_off_from_disks(node)
                && !self.is_out_of_memory(node)
        };
        let (mut trusted, mut suppressed): (Vec<_>, Vec<_>) = (self.ids().filter(is_fit))
            .partition(|&node| !self.health(node).is_suppressed || self.is_member(node));
        suppressed.sort_by_key(|&node| self.health(node).penalty);
        if let Some(mixed) = &self.mixed {
            self.to_spare()?;
            let by_zone = self.home_of_each_by_zone();
            let fit = |&node: &NodeId| Fit {
                node,
                home: by_zone.as_ref().map_or(node.index(), |it| it[node.index()]),
                replica: self.replica_of(node),
                is_trusted: !suppressed.contains(&node),
                may_stand_by: self.health(node).may_stand_by,
            };
            let if_sound = |running: &Running| {
                let nodes = running.members.iter().map(|it| it.node);
                let is_sound = self.fault(running, partitioned).is_none()
                    && nodes.clone().all(|it| self.health(it).is_voter);
                nodes.filter(|_| is_sound).collect()
            };
            let sound = self.replicas.iter().map(if_sound).collect();
            return Some(
                mixed.layout(sound, &Vec::from_iter(trusted.iter().chain(&suppressed).map(fit))),
            );
        }
        let homes = self.homes(&trusted, &suppressed);
        if let Some(homes) = homes.filter(|it| !self.needs_every_node(it, &trusted, partitioned)) {
            return Some(homes);
        }
        // The state is only promised to fit on a majority, so flap damping gives way to reach one. If a
        // majority is there but cannot all talk, fewer must try: waiting would not help.
        self.to_spare()?;
        let shortfall = (self.voters() / 2 + 1).saturating_sub(trusted.len());
        if let Some(last) = shortfall.min(suppressed.len()).checked_sub(1) {
            let tolerated = self.health(suppressed[last]).penalty;
            trusted
                .extend(suppressed.iter().filter(|&&node| self.health(node).penalty <= tolerated));
        }
        let mut layout = vec![BTreeSet::new(); self.replicas.len()];
        layout[0].extend(trusted);
        Some(layout)
    }

    /// Whether these `homes` would leave a long recovery to one replica, while `trusted` nodes stood idle. Those
    /// may hold the checkpoint's workers in memory, and no sound replica would be disturbed.
    fn needs_every_node(
        &self,
        homes: &[BTreeSet<NodeId>],
        trusted: &[NodeId],
        partitioned: &BTreeSet<NodeId>,
    ) -> bool {
        let mut viable = homes.iter().filter(|home| !home.is_empty());
        let mut running = self.replicas.iter().filter(|it| !it.members.is_empty());
        self.has_long_replay
            && trusted.len() > self.voters() / 2
            && viable.next().is_some_and(|home| trusted.iter().any(|it| !home.contains(it)))
            && viable.next().is_none()
            && running.all(|it| self.fault(it, partitioned).is_some())
    }

    /// The nodes of a replica's `home` that should be its members, given its generation if that is `sound`.
    fn without_spares(
        &self,
        home: BTreeSet<NodeId>,
        (is_divided, is_awaited): (bool, bool),
        sound: Option<&Running>,
    ) -> BTreeSet<NodeId> {
        let (voters, replicas) = (self.voters(), self.wanted);
        if !Topology::of(voters).has_spares() {
            return home;
        }
        // Nodes that are down use up the places for spares, and a merged replica keeps a majority.
        let share = voters / replicas;
        let largest = self.homes_by_zone().and_then(|homes| homes.iter().map(Vec::len).max());
        let is_merged = replicas > 1 && home.len() > largest.unwrap_or(voters.div_ceil(replicas));
        let fewest = if is_merged { voters / 2 + 1 } else { share - most_spares(share) };
        let fewest = self.mixed.as_ref().map_or(fewest, |it| it.fewest.max(fewest));
        let spares = most_spares(home.len()).min(home.len().saturating_sub(fewest));
        let incumbent = sound.map(|it| Incumbent {
            members: it.members.iter().map(|member| member.node).collect(),
            threshold: it.threshold,
        });
        // Clients would wait longer for a spare to fetch a survivor's workers than for any burden.
        let is_kept = |node| is_awaited && self.health(node).can_roll_back;
        let burden = |node| if is_kept(node) { 0 } else { self.health(node).burden };
        // A merged replica has a restore and a backlog to get through. But even a bare majority keeps some
        // spares, since a leader that had to restore as well would lose its office.
        let merged = (replicas * self.most_members).min(fewest - fewest / 8).max(self.most_members);
        if self.most_members < share {
            // To shrink for the loss of one more node would move half of the workers again.
            let stays_merged = !is_divided && self.is_merged();
            let most = if is_merged || stays_merged { merged } else { self.most_members };
            let holds_workers = |node| self.health(node).holds_workers;
            // The quickest newcomer is taken to be as quick as the nodes that have workers.
            let of_newcomer = |it| (!holds_workers(it)).then(|| self.health(it).slowness);
            let least = home.iter().copied().filter_map(of_newcomer).min().unwrap_or(0);
            let slowness = |it| of_newcomer(it).map_or(0, |it| it - least);
            let candidate = |node| {
                let NodeHealth { noise, can_roll_back, .. } = *self.health(node);
                Candidate { node, burden: burden(node) + slowness(node), noise, can_roll_back }
            };
            choose_few(home.iter().copied().map(candidate).collect(), most, incumbent)
        } else if is_merged && spares == 0 && self.mixed.is_none() {
            // A starved node would be given too few workers to shorten the restore.
            let starved = |it| Some(self.health(it).stolen).filter(|&it| it >= STARVED);
            choose_members(home, fewest / 16, |it| starved(it).unwrap_or(0), incumbent)
        } else {
            choose_members(home, spares, burden, incumbent)
        }
    }

    /// Whether the first replica runs alone, on more than its share of the nodes.
    fn is_merged(&self) -> bool {
        let (first, others) = self.replicas.split_first().expect("a cluster has a replica");
        let voters = first.members.iter().filter(|it| self.health(it.node).is_voter).count();
        let is_at_home = || match self.home_of_each_by_zone() {
            Some(homes) => first.members.iter().all(|it| homes[it.node.index()] == 0),
            None => self.has_homes_by_id(),
        };
        voters > self.most_members && others.iter().all(|it| it.members.is_empty()) && !is_at_home()
    }

    /// By replica, if there are zones.
    fn homes_by_zone(&self) -> Option<Vec<Vec<NodeId>>> {
        let homes = homes_by_zone(self.ids().map(|it| (it, self.health(it).zone)), self.wanted)?;
        let running_in = self.running_in();
        Some(match_to_replicas(homes, |node| running_in[node.index()]))
    }

    /// The same by id.
    fn home_of_each_by_zone(&self) -> Option<Vec<usize>> {
        let (homes, mut home_of_each) = (self.homes_by_zone()?, vec![0; self.nodes.len()]);
        for (home, nodes) in homes.iter().enumerate() {
            nodes.iter().for_each(|node| home_of_each[node.index()] = home);
        }
        Some(home_of_each)
    }

    /// The replica that lists each node, by id, unless that is to stop for good.
    fn running_in(&self) -> Vec<Option<usize>> {
        let mut running_in = vec![None; self.nodes.len()];
        for (replica, running) in self.replicas.iter().enumerate().take(self.wanted) {
            running.members.iter().for_each(|it| running_in[it.node.index()] = Some(replica));
        }
        running_in
    }

    /// Whether ids can decide the homes, which moves nobody when others come and go. They cannot once a
    /// node runs in another replica, or removals have left one too few.
    fn has_homes_by_id(&self) -> bool {
        let replicas = self.wanted;
        self.replicas.iter().enumerate().take(replicas).all(|(home, running)| {
            let size = self.ids().filter(|it| it.index() % replicas == home).count();
            4 * size >= 3 * (self.voters() / replicas)
                && running.members.iter().all(|it| it.node.index() % replicas == home)
        })
    }

    /// Each voter's home, by id. Without zones, members stay where they are as far as there is room. The first replica
    /// keeps the steadiest nodes, so that the damped ones share the others.
    fn home_of_each(&self) -> Vec<usize> {
        if let Some(homes) = self.home_of_each_by_zone() {
            return homes;
        }
        let replicas = self.wanted;
        let mut homes = Vec::from_iter((0..self.nodes.len()).map(|id| id % replicas));
        if self.has_homes_by_id() {
            return homes;
        }
        let (running_in, is_merged) = (self.running_in(), self.is_merged());
        let mut nodes = Vec::from_iter(self.ids().filter(|&it| !is_merged || self.is_there(it)));
        // The others' members come first, so that to start one of them moves nobody else's home.
        nodes.sort_by_key(|&node| {
            let NodeHealth { is_suppressed, penalty, .. } = *self.health(node);
            (Reverse(running_in[node.index()]), !self.is_there(node), is_suppressed, penalty)
        });
        let share = |home| nodes.len().saturating_sub(home).div_ceil(replicas);
        let mut room = Vec::from_iter((0..replicas).map(share));
        for node in nodes {
            let emptiest = || (0..replicas).min_by_key(|&it| Reverse(room[it])).unwrap_or(0);
            let home = running_in[node.index()].filter(|&it| room[it] > 0).unwrap_or_else(emptiest);
            homes[node.index()] = home;
            room[home] -= 1;
        }
        homes
    }

    /// Each replica on its own home, if at least one has three quarters of it and room for the state. A single replica on all
    /// nodes is split up again only when all of them have.
    fn homes(&self, trusted: &[NodeId], suppressed: &[NodeId]) -> Option<Vec<BTreeSet<NodeId>>> {
        let (replicas, home_of_each) = (self.wanted, self.home_of_each());
        let home_of = |node: NodeId| home_of_each[node.index()];
        let mut homes = vec![BTreeSet::new(); replicas];
        for &node in trusted {
            homes[home_of(node)].insert(node);
        }
        let fewest = fewest_in_home(self.voters() as u32, replicas as u32) as usize;
        // While one replica runs without them, nodes that fail again stall no announcement. Those that
        // are members already count too, or two that fail in turn would let each other in for ever.
        let is_steady = |&&node: &&NodeId| !self.health(node).is_suppressed;
        if homes.iter().any(|home| home.iter().filter(is_steady).count() >= fewest) {
            for &node in suppressed.iter().filter(|&&node| self.health(node).may_stand_by) {
                let home = &mut homes[home_of(node)];
                home.extend((home.len() < fewest).then_some(node));
            }
        }
        for (home, running) in homes.iter_mut().zip(&self.replicas) {
            let is_as_roomy_as_now = (1..=home.len()).contains(&running.members.len());
            if home.len() < fewest || home.len() < self.fewest_that_hold && !is_as_roomy_as_now {
                home.clear();
            }
        }
        let needed = if self.is_merged() { replicas } else { 1 };
        let viable = homes.iter().filter(|home| !home.is_empty()).count();
        (replicas > 1 && viable >= needed).then_some(homes)
    }
}

#[cfg(test)]
#[path = "planner_tests.rs"]
mod tests;

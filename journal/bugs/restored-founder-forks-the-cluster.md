# One machine, restored with its old `cluster.toml`, forks the cluster

**Fixed.** No growth is allowed after which one restored machine would be enough.

**How it showed.** A cluster of one grew to three. Its first machine was put back from an earlier backup while cut off,
took itself for the whole cluster, acknowledged a batch, and announced an epoch with another digest.

**The cause.** The only guard was `committed` in `cluster.toml`, which the backup had put back too.

**The first fix** had two parts, either of which is enough.

- [A copied folder has no vote](old-disk-votes-while-leader-is-paused.md), even if it remembers a cluster of one, or
  reaches every node that it remembers. No growth is restricted.
- Every reply has the membership's version in `Tidewater-Membership`, and both clients send back the highest that they
  have seen. A node that is behind it answers `503`, to reads too. It does no more, since it may only be lagging, and
  since a client's word must not be able to stop a node.

**The tests.** `copies_from_before_a_growth_…` in the ledger's stories; `a_pair_grows_…` on processes, which
takes the three guards away one by one; `test_python_membership.py`. In the simulator, a machine restored with its
configuration is now an ordinary fault, and the planted bug `copy-votes` shows that the fault can bite.

**What it cost.** One header each way. Just after a change of nodes, a lagging node may send a client to another.

**What we tried,** on paper: allowing no growth that leaves a majority of some earlier cluster as a minority of this
one. To grow from one to three, `add-node` would then have to retire the first node, and add its machine again under a
new id. That renames the problem. The backup brings back the old id with the rest, at the address that clients use, and
serves as before. It would also make every growth copy the data twice.

## One machine is no longer enough

A restore without a trace, and a client that had never heard of the growth, still got past both parts. The proof below
assumes that any growth is allowed, so we gave that up. A cluster now grows only if one node and the members that are
down are no majority of its present nodes. Members that are being removed do not count.

| Case | Outcome |
|---|---|
| One node, whether it began so or shrank | Refused. `grow` runs `init` and a salvage that may lose nothing, and retires the old folder. |
| Two nodes | Allowed: neither is a majority alone. |
| One of three down, or two of five | Refused until they are back or removed. |
| One of four or five down, or 63 of 128 | Allowed. |

These options were argued, not measured:

| Option | Verdict |
|---|---|
| Let a lone node grow in place, under a new id and new keys | It needs an online change of both, which nothing else does. Clients must be restarted either way. |
| Refuse while any member is down | Among 128 machines one usually is, and it buys nothing until they are nearly a majority. |
| Forbid shrinking to one | Not needed: a removed node is no majority of what it remembers. |
| Judge the command when it is applied | Old logs would replay differently, unless it had a new tag and format. |
| Hold a change until enough old members have it | A member that dies in the joint stage could then never be removed. |

The tests are the cluster's stories in `growth.rs`, the first of which shows that a growth is refused just when the
restored machine could go on, and `operations/growing.rs`. The simulator and the ledger's tests still make the forbidden
growths, since clusters of earlier releases have them in their past.

## What is left cannot be fixed

It takes a majority of some earlier set of nodes, each restored, or cut off since the growth was asked for, or removed
while down and started again. If an earlier release grew the cluster from one node, that is still one machine.

Assume that (1) a restore leaves everything that the machine can read as it once was; (2) neither the client nor an
outside service tells it anything newer; (3) a cluster serves again after a restart, with no operator; and (4) it may
grow to where a majority of its earlier nodes is a minority.

In one run, those machines are switched off at time *t*, and on again later, while the rest stay down. In another, the
cluster grows after *t* and takes input, and those machines are then put back to *t* and cut off. By (1) and (2) they
see the same in both. By (3) they acknowledge the client's batch in the first, so they do in the second, where the
majority never gets it. The test is 
`known_bug_a_lone_node_that_an_earlier_release_grew_forks_if_restored_without_a_trace`.

Assumption (2) is stronger than it need be for our own tools. The connector writes the version into its progress as soon
as it hears of it, at the cost of a round: `test_a_restarted_connector_feeds_no_nodes_from_before_…`.

The console now keeps the version for as long as its tab is open: `test_it_believes_no_node_that_has_gone_back_…`.
`replay` and the other commands have nowhere to keep it, so each first asks every node that it was given, and goes by
the highest: `a_command_passes_over_a_node_that_is_restored_from_before_a_change_of_nodes`. That costs a request to each
node, and up to a second if one is silent. A command that reaches only the restored machine is still the client of the
proof.

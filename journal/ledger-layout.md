# Rejoining is one state machine, and every rule in it stays

**Durability and recovery.** Make rejoining one state machine, and keep each of its rules, since taking any out loses
data or stalls.

The ledger's modules now own their state and import one way. That made the crate easier to read and 6% longer, where we
had aimed for a sixth shorter.

## The problem

A newcomer got lost in the crate. It had an import cycle of 21 files. The replicated state's methods lay in nine files
and the ledger's in five. Rejoining was a struct of 19 fields with no enum, so its state had to be worked out afresh
from them. Its words were our own: roll call, witness, loan, testimony, lineage. The reader also guessed that several
mechanisms were one.

## What changed

| Before | Now |
|---|---|
| Rights worked out from 19 fields | An enum of eight states, with one table of what each may do. Whom to probe, and which peers are ahead, are two small structs. |
| A roll call's answer, and a connection's testimony | One summary of the log, read by one function |
| Stamps, a hold and a summary, mostly in the transport | [One handshake](one-handshake.md) |
| An LSM tree, and four mechanisms that watched it | [One file](log-file.md) |
| One state with 21 fields | Parts that own their data. One rule, that a pending checkpoint belongs to a running generation, replaces three special cases. A hundred seeds of the simulator gave the same counts of everything before and after. |
| Raft's messages handled by guards whose order mattered | One arm for each kind |
| Four places that changed the `raft` crate's fields | One. We now ask the crate for our own vote, in place of setting it, and hand it a fetched log in our own name, in place of deleting its reply. It has no call for making a leader forget what a follower has acknowledged. |
| Durations in many files | `timing.rs` |

## Which rules could go

The suggestion was to have "adopt the best log" as one step, in place of the records, the waiting for peers ahead, and
the fetching. We switched each rule off in turn, and ran the 73 stories about disks, forming, majorities, rollbacks and
connections. All pass with every rule on.

| Switched off | Stories that fail | What goes wrong |
|---|--:|---|
| Waiting for peers ahead; their log is fetched at once instead | 5 | An election can finish before the log arrives, and lose a committed entry. |
| Only the 4 s before fetching | 2 | False entries are fetched before anyone has disputed them. (The other story only times the wait.) |
| Fetching | 3 | A peer ahead that cannot win stalls a sound majority. |
| Both the waiting and the fetching | 5 | An entry that no disk knows to have committed is lost. |
| Sync records | 3 | A disk that went back within one run is not exposed. |
| Start records | 0, and now 1 | See below. |
| The 2 s for the last replies | 1 | A resumed leader's false entries win. |
| Checking the log for this run's own requests and syncs | 1 | An old request's outcome is taken for a new one's. |
| Stamps | 1 | A machine that went back only a little is never exposed. |
| The hash on each place in the log | 5 | False entries are applied. |
| Refusing a candidate for its hash | 3 | False entries are elected. |

For a moment the check of start records looked as if it could go, since sync records came later and usually say more.
But they trail, and a disk from just before a restart is exposed only by that restart's record. It was the tests that
had a gap. A new story fails without the rule.

## What `form` had left behind

Nothing that we could delete. The four files for forming by itself, later nodes, growth and newcomers went
[with that change](forming.md). What remains is the operator's command, a folder's random id, without which a late
`form` could start a second history, and the probing of a node that gets in touch, which a node added later needs. The
ledger checks a peer's configuration although the transport has already, but the simulator has no transport.

## Lines

These leave out tests, the payloads' code and the relays. They cover the ledger, the server's log storage, and the
transport's part in the handshake.

| Step | Lines |
|---|--:|
| Before | 8,627 |
| Longer names | +23 |
| The state split into parts | +241 |
| Folders, the state machine, and the durations with their reasons | +279 |
| The handshake, less what left the transport | +160 |
| The log's file, less the tree's | −145 |
| **After, without the 300 that flow control added meanwhile** | **9,185** |

A later [fix](one-handshake.md#on-real-virtual-machines) added about 20 more.

We had guessed that the crate was long because it said things twice. It is long because it has many rules, and the table
above shows that each has a case that only it covers. A struct that every file can reach into is also the shortest way
to write them: a part that hides its data needs accessors, and arguments for what it used to take for itself.

We kept `rand` beside `fastrand`. The cluster's public id and its secret come from one generator, so that has to be a
cryptographic one.

## The three largest files

| File | Lines before | After | What left it |
|---|--:|--:|---|
| `state/mod.rs` | 1,068 | about 520 | Applying an entry, reading a snapshot, the stages of a resize, and the gate on formats |
| `ledger.rs` | 1,056 | about 640 | The loop that routes messages and applies entries |
| `raft/consensus.rs` | 835 | about 750 | Standing for election, settling rival logs, and when to take a snapshot |

Thirty seeds of the simulator in each of four modes printed the same counts before and after the moves. The public face
still reads the fields of `Parts` directly, since to hide them would take a second copy of each of its methods. The rest
of `Consensus` is mostly one match on the kinds of message, and we kept that whole.

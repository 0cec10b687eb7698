# Where the manual promised too little, or contradicted itself

**Measuring and testing.** Where the text was wrong we mended it, and where the product is, we listed a known issue.

## The problem

An independent reading of the manual at b7f5093d, made without the source, found 16 places that promised less than the
brief or an earlier manual, 19 contradictions, and three kinds of promise that were too vague to check. The easy way to
settle each was to add an exception to the promise. That would have made the manual agree with itself, and hidden the
bugs. So the five promises keep their words.

*Ran* below means that we tried it on real nodes of c0f16699. *Read* means that we went by the code, its tests or the
journal. *Listed* means that it is among the [known issues](../docs/known-issues.md).

## Less than was promised

| | The place | How it was settled |
|--:|---|---|
| 1 | Old disks are excused by the one assumption. | It stays, with [its proof](../docs/concepts.md#the-one-assumption). The README now names that loss among its known issues. |
| 2 | `change-job` can begin a new history, and Kafka's published alerts outlive a restore. | Both are listed. Each takes an operator's command. |
| 3 | Exceptions to the 30 s | Second faults and slow saves [are fixed](bugs/unsaved-work-has-no-limit.md), as is [one thin link](bugs/thin-link-holds-up-a-large-epoch.md), and their caveats are gone. The stalls of upgrades are listed. The table of hardware stays, since no time can hold on any hardware, and its failing cases are listed. The runs on 16 and 250 machines are listed, and were not repeated. |
| 4 | Stalls that need an operator | Frozen workers, lossy nodes, hung saves and four nodes of seven are fixed. The rest are listed. |
| 5 | Bursts, hot accounts and heavy reads miss 300 ms. | They were only limits, and are now listed. |
| 6 | 1,000 machines | Listed. |
| 7 | An epoch holds part of a table or transaction, unmarked. | Fixed: Python's tables and evidence say `loading`, and the connector refuses transactions unless they may be split. |
| 8 | Some restarts are unsafe. | Both warnings stay. Unreadable data means that a majority has failed, and a removed node is no longer one of the cluster's. |
| 9 | Announced epochs cannot always be read. | The `410` after an upgrade is now listed, as the missing detour was. The `503` from a node that is cut off is [the price of revoking tokens](bugs/a-revoked-token-read-from-a-cut-off-node.md). |
| 10 | `add-node` and `remove-node` refuse more. | They stay. Each refusal prevents a fork or a node that runs out of memory, and says what to do. |
| 11 | "About 1 s" became "a short pause". | The second is back, from [the runs with two replicas](replicas.md#what-the-faults-showed). What is left of the two exceptions is listed. |
| 12 | New limits on batches and sessions | They stay. Each refuses a whole batch, as promise 4 allows. The salvaged cluster's sessions are listed. |
| 13 | `500`, `after` without `epoch`, a simultaneous write, and tickets | The manual calls every `500` a bug. A page without its epoch could mix two epochs, and a copy without a ticket could form a second cluster, so those refusals stay. The write is listed. |
| 14 | Collections cannot change their logic, and other limits on new builds | That refusal prevents wrong answers, and stays. An untried `node --upgrade` of such a job now needs `--same-logic`. Missed changes of logic and stack overflows are listed. |
| 15 | Replacing keys stops all nodes, and the connector stops more often. | They stay. A running node would trust the leaked key, and the connector would have to guess. |
| 16 | Promises that were no longer stated | All are back: a bad folder or configuration stops the node (ran), closing ahead gets `409` (ran), names in use never wait, and `form` may be raced (read). |

## Contradictions

| | The two statements | What is true |
|--:|---|---|
| 1 | Stored data always opens, but not cef0337's. Format 16 is both released and not. | The rule begins at format 15. The changelog now has a section for release b7f5093d. |
| 2 | Nothing is taken back, but a new history can begin. | The promise stands, and that case is listed. |
| 3 | It recovers by itself, but can stall until you act. | The promise stands. The README now points to those stalls as bugs. |
| 4 | Look-ups are always kept, but not through an upgrade. | The promise stands, and that case is listed. |
| 5 | A node that is cut off refuses a revoked token, serves it, or answers `503`. | It answers `503`, but for metrics, past announcements and traces with a token of `init`. That is listed. |
| 6 | The audit log has no secret, but has bodies. | The secret is blanked, also in the nodes' logs (ran). |
| 7 | A look-up that waits gets `503` or `429`. Input stops at 20 epochs, or at over 20. | It gets `503` in a recovery, and `429` from busy workers. One rule stops input, at over 20 (read). |
| 8 | Errors are `problem+json` or `json`. | They are `problem+json` (ran). The fault lies in the description of the rings routes. |
| 9 | Settings change node by node, but nodes with another `epoch_every` do not connect. | The first of three stayed unready until the second had restarted (ran). The manual now says not to wait for it. |
| 10 | 60 cores suffice, 64 fall behind, and 32 keep up. | The 16 machines were short of network, which one machine does not need. The rule for cores now says so. |
| 11 | An export delays no epoch, but readers do. | The slow runs also had 20,000 look-ups a second. The promise stands, and we did not time an export alone. |
| 12 | A rolling upgrade has no outage, but one replica pauses. | The cluster serves throughout. With one replica, each restart delays epochs. |
| 13 | Restart a resumed node, or give it an empty folder. | A node that has noticed repairs itself. The empty folder is for one that may not notice. |
| 14 | Two of the six tests seem to put no machine back in time. | Both begin after that: one in a fork, and one with a permit to form that was restored (read). |
| 15 | `export` has two outputs or six. `--max-size` has two rules. | It has six, and [the longer rule](../docs/investigating.md#alerts) is the exact one. The fault lies in the help texts. |
| 16 | `load` reads every export back, but no large sum. Arrow has timestamps, or has none. | The first is [a bug](bugs/a-large-sum-cannot-be-loaded-back.md), and is listed (ran). Timestamps are taken (ran). |
| 17 | One loop's cap. `change-job` is the cure for an endless epoch, but collections refuse it. | A lone loop gets 32 bits, as each of two does. `upgrade` takes `--give-up` too. Over HTTP, `same_as` is the caller's word that the results are equal (read). |
| 18 | Small batches and a large state no longer get input refused, but can. | The changelog now gives the limits that remain. |
| 19 | `Refused` is final, but not in a new process. `grow` takes `--ids`. | `Refused` covers one client's attempts. `grow` keeps the old ids, and refuses others (read). |

## Too vague to check

| | What was missing | What the manual says now |
|--:|---|---|
| 20 | Numbers | Workers move after 2.5 s, and may return after as long. A look-up waits 5 s. Each million names has its rate (all read). A restart and a resize are held to the 30 s of a recovery. The costs of an unused input and of a collection's epoch say what is counted. For a CPU that becomes slower we have only the factor of four at which 30 s was missed. |
| 21 | Rules | A limit of 0 loses to a greater one, a `limit` of over 10,000 is cut, and tuples of over 32 MiB raise `Refused` (ran). Any nearest flag may be chosen, an archive does expire plain backups at its URL, and `payment_cycles` has its whole rule (read). |
| 22 | Formulas | The chain hashes the ledger's own encoding of batch ids and contents. To publish it would freeze that, so clients only compare chains. For `keep_bytes`, `oldest_epoch` is what can be checked. |

# `--force` contradicts an announcement, even when the operator's word is true

**Fixed.**

A paused replica woke after its epoch had been given up, finished it, and announced the old build's digest.
Announcements lived only in memory, so the ledger could neither know of one nor forbid one.

**An announcement is now a fact in the ledger before any client hears it.** [builds.md](../builds.md) had called that
the only complete answer, and declined it for its latency.

- The root of a generation proposes each digest, with any backlog in one request. Ranks 1 and 2 do so in turn if it is
  still not recorded, so the number of proposals does not grow with the cluster.
- The ledger records it only from a running generation whose chain continues the record. A fence or a new build stops
  every generation in the same command.
- Streams, status, look-ups and feeds all read that record. Behind an unsaved bulk load it is withheld in the ledger.
- A checkpoint is sealed only over recorded epochs, and records are trimmed as its summary was: to 300 epochs before it.
- `salvage` takes back the records from the first epoch that has lost a batch. Earlier ones describe the very batches
  that it keeps.

That removed the poll, `--force`, the gossip that mended gaps, and a restarted node's wait to learn the latest epoch.

The test is `a_replica_that_sleeps_while_its_epoch_is_given_up_announces_only_the_new_digest`. The simulator catches the
planted bug `answers-before-commit`.

## What it cost

One commit in every epoch's latency, and one more log entry for each. Nothing is announced while there is no leader,
where a closed epoch used to finish regardless. The disk and wire formats changed, so older folders are refused: they
have no records, and that would prove nothing.

## What failed first

On disks with syncs of 5 s and fast epochs, over 20 epochs always waited for their commit, so input was refused for
good (`sim cluster --seed 284`). Admission now counts only the epochs that wait for the job.

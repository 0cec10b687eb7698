# A salvage, or a failing job, dropped the checkpoint that held the last copy

**Fixed.**

A job change [keeps](unreadable-checkpoint-is-sealed.md) a whole checkpoint while neither that nor its input can be
read. Three things still dropped it, so that its chunks were of no use when they came back. It took stories to show
them.

- A `salvage` never looked at it. Given a folder with every chunk, it said that there was nothing to salvage.
- A job that failed twice while it replayed the epochs that could be read moved the fence, or ended the job change.
- Its saver could give it up, if a chunk that had committed unseen was sent again and found the disks full.

**Fix.** A salvage decodes such a checkpoint too, and seals it if it can decode all of it. That ends the job change. And
while it is kept, the ledger refuses a report of the job's failure, and a request to give it up. The member repeats its
report, and answers no look-up meanwhile. A `resume`, another handover and `--give-up` were refused already, and a
change of nodes waits.

**Test.** The stories in the ledger's `kept_checkpoints.rs`.

**Cost.** `status` shows such a failure only once the input is back. The log is applied by another rule.

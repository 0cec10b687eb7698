# A long replay after a job change stalls

**Fixed.** It was the one failure in 700 seeds of `--straggler` from 1216988, with an early form of
`experiments/catching-up.patch`.

**How it showed.** It was the one failure in 700 seeds of `--straggler` from 1216988, with an early form of
[saving within a backlog](../catching-up.md). In `cargo xtask sim cluster --edition 12 --straggler --seed 1217133`, the
job is changed with no checkpoint, and five nodes of nine are left. The new build replays from epoch 0, and stops before
epoch 7 for the 23 s until the run ends. Its members have stored the chunks of a cut, and the root never sends the
summary. No answer is wrong.

**The cause.** A long replay has several cuts, and a member
closes one only once the one before is sealed. A cut is sealed only if its digest is the recorded one. The changed job
differs, and says so only when it has replayed up to the change. So each waits for the other. Those rules are older than
[that patch](../catching-up.md), but the seed passes without it.

**The fix.** A member gives up such a save once its digests differ. Other changes had given that seed another course,
but `--lossy --seed 10` stalled in the same way at `8d3b48a9`. With this fix alone, that run is the same up to the
stall, and recovers in 7.1 s. A story in `handovers.rs` now replays past such cuts.

# `alerts --post` could stop, or go on wrongly, in silence

**Fixed.**

**How it showed.** Independent tests of the clients showed four ways. A receiver that answered `413` without reading the
evidence got nothing more. A restore that took back a half-posted epoch went unnoticed. A load that was never finished
silenced `--skip-loading`, with no gap. And at a restored cluster the command waited two minutes without a word.

**Cause.** The command saw only a broken pipe, and repeated the same body. It saved an epoch's chain only after a whole
page. It posted a gap only at its end. A node compared the cluster's id only for writes, and did not answer a
subscription until it had reached that epoch.

**Fix.** If a message of over 64 KiB gets no reply four times, the alert is tried once without its evidence.
The chain is saved before an epoch's first message. A gap that lasts is posted every minute. A node refuses at once a
subscription that is meant for another cluster.

**Tried first.** To leave the evidence out after any four failures. An independent test of the fix had a proxy answer
`502` for a second, and an alert lost its evidence for good.

**Not chosen.** To keep senders from marking a load would break `load` with only its input's right, and a sender can as
well begin a real one. [A later fix](a-narrow-token-could-silence-alerts.md) has `--skip-loading` pass over such marks.

**Cost.** One more synced write of the progress file in each epoch that has alerts.

**Tests.** The last six of `acceptance/test_posted_alerts.py`.

# A member on a thin link holds up a large epoch

**Fixed.**

**How it showed.** In a check from outside, five real nodes with two replicas were sent epochs of 70 MB, while one
member could receive only 20 Mbit/s. In two of about 30 rounds, on a very busy machine, the epoch took 36 and 68 s,
though a majority was sound. In the first, that member was in the only replica that ran. The record of the second was
not kept. No answer was wrong, and the wait ended by itself.

**Cause.** The member must receive its fragments, the batches that it feeds, and the records for its workers. That can
be more than the whole epoch, and 30 s of its link carry 75 MB. It kept its workers meanwhile, since
[nobody is charged under shared load](../straggler-rule.md#telling-load-from-slowness), and a large epoch is that.

A second replica does not help if the epoch is a bulk load, and the slow member is in the replica that saves it. The
seal used to wait for a slow member of the other replica too, for 33 s in the test. That part is fixed, since sealing no
longer trims what another replica needs.

**Fix.** While an epoch is overdue, every node gets [the same small test](../checkups.md), and a minority that fails it
loses its workers.

**Tests.** `a_member_on_a_thin_link_does_not_hold_up_a_large_epoch`, and the cluster's `checkups.rs`. Without the fix
the first takes 38 s. That time depended on which member was slow and which node took the input: 6 to 38 s for 70 MB,
and 10 to 93 s for 200 MB.

**It is not a cost of [holding fed batches](each-replica-lacks-a-lost-batch.md#two-batches-of-one-epoch).** We ran
196 such stories with the holding on and off: each member of the first replica and one of the second, one replica or
two, four ways to send the input, batches of 1 to 31 MB, and three speeds of computing. No pair differed by more than
0.1 s. Their link loses nothing, and sends the most urgent first, which is kinder than a real one. Real processes were
not compared in this way. A build without the holding took at most 25 s in 24 rounds, which is too few to tell.

**Cost.** Two messages of format 17, and up to a tenth of the leader's link while an epoch is overdue. The wait is about
8 s, where a dead node costs 2.5, and about 7 s more for each thin node that leads.

**On three real nodes,** one of which received 2 Mbit/s, an epoch of 500,000 links waited 12 s. Without the fix it had
not come after 60.

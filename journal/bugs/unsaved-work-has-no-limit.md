# Unsaved work had no limit if epochs were punctual, or a save was slow

**Fixed.** Every unsaved epoch now counts towards a limit that does not expire.

**How it showed.** On 16 real machines, recoveries took 33, 35 and 65 s. An independent test of recovery repeated that
with three nodes on one link of 75 or 100 Mbit/s. A producer that waited for each announcement left 45 s of work
unsaved, and one crash cost 43 s. In another run a second crash cost 37 s.

**Cause.** The bound counted only epochs that the cluster was behind with, by their time after the close. It was also
lifted once a save had taken 15 s, which is when it matters.

**Fix.** `RecoveryCost` sums every epoch since the checkpoint. The leader also sums the load that heartbeats already
carry, which shows the work done before a close. The limit is 25 s less the restore, scaled to the members that a bare
majority would have. The old bound stays, as an early wait that keeps an overloaded cluster away from the limit. It now
ends within 20 s, which [was unsafe](slow-save-lets-input-pile-up.md) while nothing came after it.

Two rules keep a long wait from being a stall. The timer closes an empty epoch every 5 s. A member that yields no chunk
for 20 s, with idle workers, loses them.

| Three nodes, one worker | Before | After |
|---|--:|--:|
| A crash after punctual epochs | 43 s | 11 s |
| A second crash after a slow save | 37 s | 14 s |

**Tests.** `epochs_that_are_computed_on_time_do_not_outrun_saves_of_a_minute`, and the two stories that were expected to
fail, with their bodies unchanged. Three stories required that input is never refused with over 16 s of work unsaved on
three nodes. They now require that up to the limit.

**Cost.** A cluster whose saves cannot keep up refuses the excess, for as long as a save takes.

**What we tried, and what we did not.**

- Counting a lone epoch refused half of a steady input with epochs of 25 s, and made no recovery shorter.
- Counting all the time of short epochs that overlap refused a trickle over long links, since they leave no gaps. They
  count for half, or for their busy time.
- One bound alone was argued, and not built. At 10 s it would refuse steady input at 60% of capacity. At the limit, an
  overloaded cluster would always be at its slowest recovery.

**What was left** has [its own entry](limit-on-unsaved-work-had-gaps.md).

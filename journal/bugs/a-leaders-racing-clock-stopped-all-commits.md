# A leader's racing clock stopped all commits

**Fixed.** It came with the fix for [a backdated close](one-slow-clock-backdated-a-close.md), and was never released.

**How it showed.** An independent test of the core ran the leader's time of day at three times the speed. Every batch
got `503`, and there was no election.

**Cause.** Each time that its clock gained a second on the others, the leader took that for a pause, dropped their
readings, and waited a second to hear all nodes. The next gain came first.

**Fix.** If that happens again within 10 s, and the monotonic clock shows no pause, it takes new readings without a new
wait.

**Not chosen.** To judge by the monotonic clock alone would miss a frozen machine, on which that clock stops too.

**Cost.** Under such a leader, a second wrong clock that is under 10 s slow can backdate a close by that much.

**Test.** `a_leader_whose_clock_races_goes_on_with_the_majoritys_time`.

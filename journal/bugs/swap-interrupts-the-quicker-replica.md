# A swap of members makes epochs late with no fault

**Fixed.** On 128 machines the leader restarted the quicker replica to swap some members. The slower one announced alone
for seven epochs, and three were late.

**Fix.** A replica that is often first is interrupted only for a member that has lost half of its time.
[The entry on spares](../spares.md#when-a-swap-is-free) has the figures.

**Test.** `the_replica_that_clients_rely_on_is_interrupted_only_for_a_crippled_member`

# A long look-up loses its epoch

**Fixed.**

An independent test of answers got `410` after 800,000 accounts.

**Cause.** Look-ups held no epoch.

**Fix.** A full request holds it.

**Test.** `test_a_full_look_up_keeps_its_epoch_for_the_next`.

**Cost.** That epoch stays for two more minutes.

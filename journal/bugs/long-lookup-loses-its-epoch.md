# A long look-up loses its epoch

**Fixed.**

An independent test of answers got `410` after 800,000 accounts.

**Cause.** Look-ups held no epoch.

**Fix.** A full request holds it.

**Test.** It has none yet.

**Cost.** That epoch stays for two more minutes.

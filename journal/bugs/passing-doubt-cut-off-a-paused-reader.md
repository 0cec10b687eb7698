# A brief loss of the majority cut off a paused reader

**Fixed.**

**How it showed.** An independent test of the fix for revoked readers paused in a feed, while its node lacked a majority
for 9 s. The feed was cut off, where release ba899a21 had finished it.

**Cause.** The check of a waiting reply closed its connection at any failure, also one that may pass.

**Fix.** Only a lasting one closes it. Each further piece is still checked before it is sent.

**Cost.** None. The tester also saw smaller exports of text ids than before break off when the leader paused, probably
since their ids are now named as they are sent.

**Test.** `reproductions/fixed/brief_loss_of_the_majority_cuts_off_a_paused_reader.py`.

# A leader's own uploads can depose it

**Fixed.**

**Found by** a developer, in a story.

**How it showed.** Uploads fill the link of a leader of five nodes, so that it hears nothing from its peers for 1.7 s.
It kept its office if its transport saw within half a second that their bytes were queued. If that took 1.2 s, there was
an election.

**Cause.** The transport sees a queue only once some bytes have got through it. Until then, the leader took itself to be
cut off.

**Fix.** While late uploads are arriving, a leader takes every follower's link to be backed up. Uploads do not show that
any follower can reach it, so it stops once the slack is one election timeout. A longer silence is a case of
[links that are too slow for heartbeats](links-too-slow-for-heartbeats.md).

**What failed.** At first uploads could earn all of the slack. Followers hear of that and wait as long again, so a
leader that could send but not hear was not replaced in 8 s.

**Tests.** `a_leader_whose_uploads_hold_up_every_reply_for_a_second_keeps_office` and
`uploads_do_not_keep_a_leader_in_office_that_is_cut_off_from_its_peers`. It has not been tried on real links.

**Cost.** A leader that takes late uploads, and can send to its peers but not hear them, is replaced after 4.6 s. One
that is wholly cut off takes 1.7 s.

# A leader's own uploads can depose it

**Open.** It costs an election, and no answer.

**How it shows.** In a story of five nodes, uploads fill the leader's link, so that it hears nothing from its peers for
1.7 s. It keeps its office if its transport sees within half a second that their bytes are queued. If that takes 1.2 s,
there is an election.

**Cause.** Until the transport sees that queue, the leader cannot tell it from being cut off. This is a case of
[links that are too slow for heartbeats](links-too-slow-for-heartbeats.md).

**Tests.** `known_bug_a_leader_whose_uploads_hold_up_every_reply_for_a_second_steps_down`, and its control
`a_leader_that_soon_sees_its_peers_queue_behind_its_uploads_keeps_office`.

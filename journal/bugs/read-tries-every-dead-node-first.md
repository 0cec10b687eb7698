# After one lost fragment, a read tried every dead node before it asked again

**Fixed.**

**How it showed.** With `--sparse --forward`, seed 93130090 lost 58 of its 118 nodes. The next generation took 24 s to
restore, so a look-up missed its 30 s. Nothing was lost.

**Cause.** A read asked each holder once in a round, and those that are down last. At a bare majority it needs nearly
all who are up. If a few of their answers were lost, it asked as many dead nodes, passed them over after 0.7 s, and
asked the next few. Only after the last of them did a new round ask the living again.

**Fix.** Whenever a read turns to a holder that is down, those that are up and whose answers were lost are candidates
again. The two kinds take turns, so a holder that only the leader cannot hear is still asked.

At first any holder was put back. Two that the leader could not hear, and whose fragments were lost while their small
messages arrived, then put each other back for ever. The round never ended, so holders that had lacked their fragments
were never asked again: most of 40 reads still waited a minute after those had them, against none before the fix.
`a_read_begins_a_new_round_though_holders_that_count_as_down_keep_losing_their_answers` guards that.

**Test.** `a_read_asks_again_for_a_lost_fragment_without_trying_every_dead_node_first`. The seed now restores in 5 s.
With `--sparse --forward --machines 101 --ending destroyed`, 4 of the 48 seeds from 77200000 failed, and others took up
to 27 s to recover. Now none fails, and the slowest takes 11 s.

**Cost.** None that was measured. A holder that said it lacked its fragment is still asked again only in the next round.

# An unlucky link passed for a poor one

**Fixed.** While all links lost 4% of their packets, chance could make a quiet one stand out, which cost a generation.

`loss_that_all_links_share_costs_nothing_whichever_packets_are_lost` failed on seeds 95 and 185, after changes elsewhere
had altered which packets are sent. We first suspected the engine's gathering of small packets, but the verdicts were
the same without it. One link had lost 14 of 77 packets, and the other 10 of 57.

The test of chance allowed for the number of links, but not for each being judged anew in every round. Its margin is now
e¹⁰, where it was e⁵. All the stories of lossy links pass unchanged, including those that bound the time to recover. The
worse of those two links had a margin of about e⁹, so this makes the mistake rarer and does not rule it out.

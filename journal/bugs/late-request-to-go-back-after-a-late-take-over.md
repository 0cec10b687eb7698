# A late request to go back stood, if the take-over had ended the rollout

**Fixed.**

**How it showed.** A fixer's run of `--rollouts --seed 1297` waited in vain for a trial. A request to go back arrived
just after the format had risen. Its operator then restarted nodes with a build that could no longer start.

**Cause.** Nodes call such a request off if they remember the build that was left, and its format. They noted those only
between the take-over and the rollout's end. If every node has arrived by the take-over, both are one command.

**Fix.** The new build's nodes note them during its trial too.

**Cost.** None. They still forget if all restart between the rise and the request. The command itself checks the format,
so only a request that is already on its way can come so late.

**Test.** `so_it_is_if_the_new_build_took_over_only_once_every_node_ran_it`, and the seed.

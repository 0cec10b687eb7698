# An upgrade kept collections that meant something else to the new build

**Fixed.**

**How it showed.** An independent test of custom jobs swapped two lines of a job, or added `enter_at`.
`upgrade --same-as` passed, and answers were wrong from then on. With one more operator the job halted. Plain `upgrade`
and `node --upgrade` compared nothing beyond a few recent epochs.

**Cause.** The check compared outputs from scratch. A build needs the same states, which are named only by their order.

**Fix.** The samples also compare a hash of each state and the inputs' columns. Every way of upgrading a job with
collections needs the comparison, or `--same-logic` where it cannot be made. So upgrades of such jobs need one or two
more flags. A difference that no small sample brings out still passes.

**Test.** `a_build_with_the_same_results_but_other_states_is_refused_whatever_is_declared` and
`no_way_of_upgrading_passes_collections_on_without_a_comparison`.

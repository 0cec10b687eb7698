# An outage's backlog of sightings stayed refused while any other batch fitted

**Fixed.**

**Found by** an independent test of the fraud job.

**How it showed.** Dormant rows filled a node of 256 MiB, though no sighting was in force. Another producer set a flag
every 5 s, and the leap was never forgotten.

**Cause.** That took 30 s of unbroken refusal, and any batch that fitted ended the refusal.

**Fix.** A shortage ends only once no batch has been refused for 10 s. Refusals that pass as the workers catch up do not
count.

**Tests.** `batches_that_fit_between_refusals_do_not_end_a_shortage`, and
[a script](../../reproductions/fixed/an_outages_backlog_of_sightings_is_refused_for_good_while_any_other_batch_fits.py).

# Text ids are never freed

**Fixed.**

Every id that a row had named stayed in memory, even after its links had lapsed.

**Fix.** [An unused id is released](../freeing-text-ids.md), and its text goes once no read can name it.

**Tests.** `ids_whose_sightings_have_lapsed_leave_memory_once_no_alert_names_them`. The random histories also check
that exactly the ids in use keep their codes.

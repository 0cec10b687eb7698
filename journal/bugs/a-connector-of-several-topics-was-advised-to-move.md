# A connector of several topics was advised `--move-to-keys`

**Fixed.**

**How it showed.** A review of the connector's stops. A keyless connector with `--also` was told to move to keys, and
the two options cannot be given together.

**Cause.** The check of `--also` applied only to rows that were keyed already.

**Fix.** It comes first, and names `--no-keys` alone.

**Test.** `test_a_connector_of_several_topics_is_not_advised_to_move_to_keys`.

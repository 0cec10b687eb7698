# An unlink that had stopped its connector cleared later links

**Fixed.**

**How it showed.** An independent test of the clients linked ten pairs, unlinked them in Avro, and linked them again.
The connector of unlinks stopped, since the registry lagged. Once it was started again, all ten pairs ended unlinked.

**Cause.** The connector of links took any unlink that it could not read for a malformed one, and passed it. It also
kept that verdict.

**Fix.** Links [wait for every earlier record](kafka-link-overtook-the-unlink-of-another-pair.md) of the topic of
unlinks, whatever it holds. A record that could not be read is read again once the peer has taken it. A connector stops
if it lacks the registry that its peer's records need.

**Cost.** A malformed unlink holds up the links until it is set aside.

**Test.** `test_unlinks_that_stopped_their_connector_keep_their_place_among_the_links`.

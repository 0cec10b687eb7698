# The first start after an upgrade lost the order of links and unlinks, in silence

**Fixed.**

**How it showed.** An independent test of the Kafka connector stopped both connectors of b7f5093d, unlinked a pair and
linked it again, and started the new connectors two seconds apart. The link was cleared.

**Cause.** The old connectors left no bookmarks, so the first to start knew of no peer. Only a connector without
progress checked whether its records had been passed.

**Fix.** Any connector that has no bookmark checks that, and stops. `--beside` at the first start keeps the order.

**Test.** `test_a_connector_with_progress_and_no_bookmark_asks_if_a_peer_has_passed_it`.

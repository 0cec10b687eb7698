"""A checker that cannot fail proves nothing, so each test here breaks one promise."""

import unittest
from pathlib import Path

from blackbox import accounts
from blackbox.record import AWAITED, NO_REPLY, Announcement, Batch, Exchange, Fault, Load
from blackbox.verify import feed, recovery, rings, verdict
from blackbox.verify.history import History

from .story import Story, rows_of


def kinds(story: Story) -> set[str]:
    return {each.kind for each in verdict.violations(History(story.events), Path("unused"))}


class Verdicts(unittest.TestCase):
    def assert_finds(self, story: Story, *expected: str) -> None:
        self.assertLessEqual(set(expected), kinds(story))

    def test_our_union_find_gives_the_documented_digest(self) -> None:
        graph = rings.Graph()
        graph.apply([(3, 2, 1), (1, 2, 1), (7, 9, 1), (4, 4, 1), (5, 6, -1), (6, 5, 1)])
        self.assertEqual(rings.digest(graph.output()), 0x8817682ABA752EF7)

    def test_an_honest_cluster_passes(self) -> None:
        self.assertEqual(kinds(Story()), set())

    def test_an_announcement_without_a_closing_time_fails(self) -> None:
        story = Story()
        story.announcement(0).data["closed_at"] = None
        self.assert_finds(story, "no-closing-time")

    def test_a_lost_batch_fails(self) -> None:
        self.assert_finds(Story({2: []}), "lost-batch", "wrong-digest")

    def test_a_half_applied_batch_fails(self) -> None:
        self.assert_finds(Story({2: rows_of(2)[:-1]}), "half-applied-batch", "wrong-digest")

    def test_a_doubly_applied_batch_fails(self) -> None:
        self.assert_finds(Story({1: rows_of(1) * 2}), "doubly-applied-batch", "wrong-digest")

    def test_a_refused_batch_that_is_applied_fails(self) -> None:
        rows = list(accounts.marker_rows(9, 1))
        story = Story({2: rows_of(2) + rows})
        story.events.append(Batch(9, "p", 9, None, rows))
        story.exchange("put", 2, {"batch": 9}, {"outcome": "refused"}, 503)
        self.assert_finds(story, "refused-batch-applied", "wrong-digest")

    def test_an_announcement_before_its_batch_is_in_the_output_fails(self) -> None:
        self.assert_finds(Story({2: [], 3: rows_of(2) + rows_of(3)}), "wrong-digest")

    def test_an_announcement_before_its_close_fails(self) -> None:
        story = Story()
        story.announcement(3).received = 3.2
        self.assertEqual(kinds(story), {"early-announcement"})

    def test_a_retracted_announcement_fails(self) -> None:
        story = Story()
        story.announcement(2, stream=1).data["digest"] = "0" * 16
        self.assertEqual(kinds(story), {"retracted-announcement"})

    def test_two_chains_for_one_epoch_fail(self) -> None:
        story = Story()
        story.announcement(2, stream=1).data["chain"] = "f" * 16
        self.assert_finds(story, "retracted-announcement")

    def test_a_chain_that_does_not_move_on_fails(self) -> None:
        story = Story()
        story.announcement(4).data["chain"] = story.announcement(3).data["chain"]
        self.assert_finds(story, "repeated-chain")

    def test_resuming_on_a_false_chain_fails(self) -> None:
        story = Story()
        story.read("false-chain", 0).status = 200
        self.assertEqual(kinds(story), {"false-chain-accepted"})

    def test_refusing_a_true_chain_fails(self) -> None:
        story = Story()
        story.read("subscribe", 1).status = 409
        self.assert_finds(story, "unreadable-epoch")

    def test_announcements_out_of_order_fail(self) -> None:
        story = Story()
        a, b = (story.events.index(story.announcement(epoch)) for epoch in (3, 4))
        story.events[a], story.events[b] = story.events[b], story.events[a]
        self.assertEqual(kinds(story), {"out-of-order-announcement"})

    def test_a_repeat_on_resuming_fails(self) -> None:
        story = Story()
        story.read("subscribe", 1).ask["epoch"] = 3
        self.assertEqual(kinds(story), {"out-of-order-announcement"})

    def test_a_resend_that_gets_another_epoch_fails(self) -> None:
        story = Story()
        story.exchange("put", 4, {"batch": 1}, {"epoch": 4})
        self.assertEqual(kinds(story), {"acknowledged-twice"})

    def test_a_batch_that_joins_a_closed_epoch_fails(self) -> None:
        story = Story()
        story.read("put", 3).sent = 3.35
        self.assertEqual(kinds(story), {"joined-closed-epoch"})

    def test_a_close_that_does_not_wait_for_its_batches_fails(self) -> None:
        story = Story()
        story.events.append(Batch(9, AWAITED, 9, 2, rows_of(9)))
        story.exchange(
            "put", 2.35, {"batch": 9}, {"outcome": "refused", "code": "epoch-closed"}, 409
        )
        self.assertEqual(kinds(story), {"closed-too-soon"})

    def test_an_unknown_that_is_never_settled_fails(self) -> None:
        story = Story()
        story.events.append(Batch(9, "p", 9, None, rows_of(9)))
        story.exchange("put", 2, {"batch": 9}, None, NO_REPLY)
        self.assertEqual(kinds(story), {"never-settled"})

    def test_an_acknowledgement_from_a_minority_fails(self) -> None:
        story = Story()
        story.events[1] = Fault("partition", 0, 4, cut_off=[0])
        self.assertEqual(kinds(story), {"minority-acknowledged"})

    def test_under_load_only_rows_that_name_none_of_our_accounts_are_passed_over(self) -> None:
        ours, theirs = str(accounts.POOL[1]), "1908378551891"
        for row, wrong in [(["7", theirs], False), (["7", ours], True), ([ours, theirs], True)]:
            story = Story()
            story.events.append(Load([], {}))
            story.read("feed", 3).reply.append(["move", *row])
            self.assertEqual(any(feed.the_feed_leads_to_each_output(History(story.events))), wrong)

    def test_a_wrong_look_up_fails(self) -> None:
        story = Story()
        story.read("account", 3).reply["size"] += 1
        self.assertEqual(kinds(story), {"wrong-look-up"})

    def test_an_epoch_that_is_forgotten_too_soon_fails(self) -> None:
        story = Story()
        story.exchange("feed", 5.6, {"epoch": 1}, {"code": "gone"}, 410)
        self.assertEqual(kinds(story), {"unreadable-epoch"})

    def test_a_node_that_goes_back_in_time_fails(self) -> None:
        story = Story()
        story.read("status", 4).reply["announced_epoch"] = 2
        self.assertEqual(kinds(story), {"retracted-announcement"})

    def test_a_backlog_that_never_drains_fails(self) -> None:
        def found(delay: int) -> list[str]:
            story = Story()
            for epoch in range(6, 60):
                story.events.append(Announcement(0, 0, epoch + 0.4, "", {"epoch": epoch}))
            for event in story.events:
                if isinstance(event, Announcement) and event.received > 2:
                    event.received += delay
            return [
                it.detail for it in recovery.stalls_end_within_30_seconds(History(story.events))
            ]

        self.assertEqual(found(0), [])
        self.assertEqual(found(15), ["epochs were still late 72.5 s after pause"])

    def test_a_stall_of_over_30_seconds_fails(self) -> None:
        story = Story()
        for event in story.events:
            if isinstance(event, Announcement | Exchange) and event.received > 2:
                event.received += 30
        self.assertEqual(kinds(story), {"slow-recovery"})

"""Runs every check, and reports what the record held and what was wrong with it."""

from collections import Counter, defaultdict
from pathlib import Path

from . import announcements, feed, fraud, input, reads, recovery
from .history import History, Violation


def violations(history: History, program: Path) -> list[Violation]:
    found = [
        *input.batches_have_one_fate(history),
        *input.failures_say_what_became_of_the_batch(history),
        *input.closed_epochs_take_nothing_more(history),
        *input.a_minority_acknowledges_nothing(history),
        *announcements.announcements_come_in_order(history),
        *announcements.announcements_are_final(history),
        *announcements.chains_tell_histories_apart(history),
        *announcements.announcements_follow_their_close(history),
        *announcements.announcements_are_right(history, program),
        *feed.the_feed_leads_to_each_output(history),
        *fraud.alerts_are_in_order_and_right(history),
        *fraud.investigations_are_right(history),
        *reads.look_ups_match_the_output(history),
        *reads.announced_epochs_can_be_read_anywhere(history),
        *reads.no_node_goes_back_in_time(history),
        *reads.it_is_one_sound_cluster(history),
        *recovery.stalls_end_within_30_seconds(history),
        *recovery.every_surviving_node_serves_again(history),
    ]
    return list(dict.fromkeys(found))


def report(history: History, found: list[Violation]) -> str:
    lines = [*_evidence(history), "", *_recoveries(history), ""]
    details = defaultdict(list)
    for violation in found:
        details[violation.kind].append(violation.detail)
    for kind, all_details in details.items():
        lines.append(f"VIOLATION {kind} ({len(all_details)})")
        lines += [f"    {detail}" for detail in all_details[:3]]
    return "\n".join([*lines, f"{len(found)} violations with seed {history.run.seed}"])


def _evidence(history: History) -> list[str]:
    doubted = sum(
        attempts[0].status != 200 and attempts[0].field("outcome") != "refused"
        for number, attempts in history.attempts.items()
        if not history.batches[number].flaw
    )
    checkpoints = {
        s.reply["checkpoint"]["epoch"] for s in history.exchanges if s.field("checkpoint")
    }
    lines = [
        f"{history.run.nodes} nodes, {history.last_epoch + 1} epochs, "
        f"{len(history.announcements)} announcements heard, {len(checkpoints)} checkpoints seen",
        f"{len(history.batches)} batches: {len(history.epoch_of)} acknowledged, "
        f"{doubted} unknown at first",
    ]
    for kind in sorted({exchange.kind for exchange in history.exchanges}):
        statuses = sorted(Counter(exchange.status for exchange in history.of_kind(kind)).items())
        counts = ", ".join(f"{count} x {status or 'no reply'}" for status, count in statuses)
        lines.append(f"  {kind:<14}{counts}")
    return lines


def _recoveries(history: History) -> list[str]:
    lines = [f"{'fault':<64}{'lasted':>8}{'backlog announced after':>26}{'worst epoch':>14}"]
    lines[0] += f"{'as usual after':>17}"
    for each in recovery.recoveries(history):
        lasted = each.fault.end - each.fault.begin
        lines.append(
            f"{each.fault.name:<64}{lasted:6.1f} s{each.backlog:24.1f} s{each.worst:12.1f} s"
            + ("" if each.until_usual is None else f"{each.until_usual:15.1f} s")
        )
    return lines

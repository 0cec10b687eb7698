"""The checks of alerts and evidence pass right answers, and fail each wrong one."""

import unittest
from copy import deepcopy

from blackbox import inputs
from blackbox.record import Announcement, Batch, Exchange, Run
from blackbox.verify import fraud
from blackbox.verify.history import History

#: Account 1 is flagged and linked to 2, whose sighting with 3 lapses in epoch 1.
BATCHES = {"links": (1, 2, 1), "sightings": (3, 2, 1000), "flags": (1, 0, 1)}
ALERT = {"ring": "1", "flagged": 1, "flagged_members": ["1"], "truncated": False}
ESCAPE = {"ring": "3", "size": 1, "flagged": 0, "flagged_members": [], "truncated": False}
LINKS = [
    {"from": "1", "to": "2", "sum": 1, "until": None},
    {"from": "2", "to": "3", "sum": 0, "until": "1970-01-01T00:00:01.000Z"},
]
SPLIT = [
    ALERT | {"size": 2, "was": ["1"], "joined": [], "left": ["3"]},
    ESCAPE | {"was": ["1"], "joined": [], "left": ["1", "2"]},
]
FIRST = [ALERT | {"size": 3, "was": [], "joined": ["1", "2", "3"], "left": []}]
READS = [
    ("alerts", 0, {"rings": FIRST, "next": None}),
    ("alerts", 1, {"rings": SPLIT, "next": None}),
    (
        "evidence",
        0,
        {"ring": "1", "members": ["1", "2", "3"], "flagged_members": ["1"], "links": LINKS},
    ),
    ("path", 0, {"path": ["3", "2", "1"]}),
    ("path", 1, {"path": None}),
    ("flagged", 1, {"rings": [{"ring": "1", "size": 2, "flagged": 1}]}),
    ("export", 0, ["from,to,until", "2,3,1970-01-01T00:00:01.000Z"]),
]


def kinds(reads):
    events = [Run(1, 0, 1, fraud=True)]
    for number, (name, row) in enumerate(BATCHES.items()):
        events.append(Batch(number, "p", number, None, [row], input=name))
        events.append(Exchange("put", 0, {"batch": number}, 0, 0, 200, "c", {"epoch": 0}))
    for epoch in (0, 1):
        data = {"epoch": epoch, "closed_at": inputs.time_as_text(1000 * epoch)}
        events.append(Announcement(0, 0, epoch, "", data))
        for kind, _, reply in (read for read in reads if read[1] == epoch):
            ask = {"epoch": epoch, "account": 3, "max_size": 9, "output": "sightings"}
            reply = data | reply if kind != "export" else reply
            events.append(Exchange(kind, 0, ask, 0, 0, 200, "c", reply))
    history = History(events)
    checks = (fraud.alerts_are_in_order_and_right, fraud.investigations_are_right)
    return {each.kind for check in checks for each in check(history)}


class Verdicts(unittest.TestCase):
    def test_right_answers_pass(self):
        self.assertEqual(kinds(READS), set())

    def test_a_skipped_epoch_fails(self):
        self.assertEqual(kinds(READS[1:]), {"alerts-unread"})

    def test_each_list_that_lacks_an_item_fails(self):
        faults = [
            (1, "rings", "wrong-alerts"),
            (2, "links", "wrong-evidence"),
            (3, "path", "wrong-path"),
        ]
        for place, name, kind in [
            *faults,
            (5, "rings", "wrong-look-up"),
            (6, None, "wrong-export"),
        ]:
            reads = deepcopy(READS)
            reply = reads[place][2]
            (reply[name] if name else reply).pop()
            self.assertEqual(kinds(reads), {kind})

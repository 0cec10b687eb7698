"""Makes the record of a short run against a pretend cluster, which can be told to misbehave."""

from typing import Any

from blackbox import accounts
from blackbox.record import Announcement, Batch, Event, Exchange, Fault, Row, Run
from blackbox.verify import rings

CLUSTER = "c1"
EPOCHS = 6


def rows_of(number: int) -> list[Row]:
    """Batch N is sent in epoch N, and takes away the marker links of batch N - 2."""
    first, last = accounts.marker_rows(number, 1)
    retired = accounts.marker_rows(number - 2, -1) if number >= 2 else ()
    return [first, *retired, (accounts.POOL[number], accounts.POOL[number + 1], 1), last]


class Story:
    """`applied` replaces what the cluster really does in some epochs. It always covers up well:
    its digests, feed and look-ups agree with each other, and its counts with what it acknowledged.
    """

    def __init__(self, applied: dict[int, list[Row]] | None = None) -> None:
        self.events: list[Event] = [Run(nodes=1, seed=0, period=1), Fault("pause", 1.6, 1.9)]
        self.exchange("subscribe", 0, {"stream": 0, "epoch": 0}, None)
        graph = rings.Graph()
        for epoch in range(EPOCHS):
            self.events.append(Batch(epoch, "p", epoch, None, rows_of(epoch)))
            self.exchange("put", epoch + 0.1, {"batch": epoch}, {"epoch": epoch})
            self.exchange("close", epoch + 0.3, {"epoch": epoch, "part": None}, {"closed": True})
            before = graph.output()
            graph.apply((applied or {}).get(epoch, rows_of(epoch)))
            self._publish(epoch, before, graph.output())
        self.exchange("subscribe", EPOCHS, {"stream": 1, "epoch": 2}, None)
        first = self.announcement(2)
        self.events.append(Announcement(1, 0, EPOCHS, first.event_id, dict(first.data)))
        self.exchange("false-chain", EPOCHS, {"epoch": 2}, None, 409)

    def _publish(self, epoch: int, before: rings.Output, after: rings.Output) -> None:
        data = {"cluster": CLUSTER, "epoch": epoch, "digest": f"{rings.digest(after):016x}"}
        data |= {"batches": 1, "changes": len(rows_of(epoch)), "chain": f"{epoch:016x}"}
        data |= {"closed_at": f"1970-01-01T00:00:{epoch:02}.000Z"}
        self.events.append(Announcement(0, 0, epoch + 0.4, f"{epoch}:{data['chain']}", data))
        moves = [
            ["move", str(account), str(after.get(account, account))] for account in before | after
        ]
        self.exchange("feed", epoch + 0.5, {"epoch": epoch}, [["kind", "subject", "ring"], *moves])
        members = [str(member) for member in rings.members(after, accounts.POOL[1])]
        ask = {"account": accounts.POOL[1], "epoch": epoch, "limit": 99, "after": None}
        ring = {"epoch": epoch, "ring": members[0], "size": len(members)}
        self.exchange("account", epoch + 0.5, ask, ring)
        self.exchange("members", epoch + 0.5, ask, ring | {"members": members, "next": None})
        self.exchange(
            "status", epoch + 0.5, {}, {"announced_epoch": epoch, "open_epoch": epoch + 1}
        )

    def exchange(
        self, kind: str, at: float, ask: dict[str, Any], reply: Any, status: int = 200
    ) -> None:
        self.events.append(Exchange(kind, 0, ask, at, at + 0.01, status, CLUSTER, reply))

    def announcement(self, epoch: int, stream: int = 0) -> Announcement:
        heard = (event for event in self.events if isinstance(event, Announcement))
        return next(it for it in heard if (it.stream, it.data["epoch"]) == (stream, epoch))

    def read(self, kind: str, epoch: int) -> Exchange:
        return [e for e in self.events if isinstance(e, Exchange) and e.kind == kind][epoch]

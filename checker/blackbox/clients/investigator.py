"""A fraud team: sends the inputs other than links, follows alerts, and reads evidence."""

import json

from .. import accounts
from ..record import Exchange, Row, now
from .connection import BROKEN, Request
from .producer import Producer
from .session import Session
from .subscriber import events

#: Few enough that rows of different inputs often meet on one pair.
_SUSPECTS = sorted(accounts.POOL[place * 277 % len(accounts.POOL)] for place in range(60))


class FraudProducer(Producer):
    """Settles its batches as any producer does. They have no markers, but show in the exports."""

    def __init__(self, session: Session, home: int) -> None:
        super().__init__(session, home)
        self._name = f"fraud-{home}"
        self._random = session.random(self._name)

    def run(self) -> None:
        # A limit would change the load's rings too.
        limits = 0 if self._session.first_feed else 1
        inputs = {"sightings": 5, "unlinks": 2, "flags": 3, "ignored": 2, "hub_limits": limits}
        while not self._session.stop_sending.wait(self._random.uniform(0, 0.6)):
            (name,) = self._random.choices(list(inputs), list(inputs.values()))
            batch = self._new_batch([], self._pin())
            count = 1 if name == "hub_limits" else self._random.randint(1, 5)
            batch.input, batch.rows = name, [self._row(name) for _ in range(count)]
            self._session.recorder.note(batch)
            if (last := self._settle(batch)).status == 200:
                self._session.use(last.reply["epoch"])

    def _row(self, name: str) -> Row:
        a, b = self._random.choices(_SUSPECTS, k=2)
        if name == "sightings":
            return a, b, round(1000 * (now() + self._random.uniform(-1, 8)))
        if name == "hub_limits":
            return 0, 0, self._random.choice([0, 0, 2, 3, 4, 6])
        return a, b, int(self._random.random() < (0.3 if name == "flags" else 0.1))


def follow_alerts(session: Session, home: int) -> None:
    """Notes each event as an exchange, with the epoch that was to come next."""
    random, caller = session.random(f"alerts {home}"), session.caller(timeout=2.5)
    max_size, epoch, headers = [2**63, 5][home % 2], 0, dict[str, str]()
    while not session.stop_reading.wait(0.05):
        node = random.choice([home, random.randrange(session.run.nodes)])
        path = f"/v1/alerts?from={epoch}&max_size={max_size}"
        request = Request(
            "follow-alerts", {"epoch": epoch}, "GET", path, headers=headers, parse=None
        )
        if caller.call(node, request).status != 200 or caller.stream is None:
            continue
        try:
            for event in events(caller.stream):
                if "data" in event:
                    ask, data = {"epoch": epoch, "max_size": max_size}, json.loads(event["data"])
                    heard = Exchange("alerts", node, ask, now(), now(), 200, data["cluster"], data)
                    session.recorder.note(heard)
                    session.alerts_read = max(session.alerts_read, epoch)
                    epoch, headers = epoch + 1, {"Last-Event-ID": event["id"]}
                if session.stop_reading.is_set() or random.random() < 0.05:
                    break
        except BROKEN:
            pass
        caller.stream.close()
        caller.hang_up(node)


def investigate(session: Session) -> None:
    """Reads recent epochs on any node."""
    random, caller = session.random("investigator"), session.caller(timeout=8)
    while not session.stop_reading.wait(0.1):
        if session.announced < 0:
            continue
        account, epoch = random.choice(_SUSPECTS), max(0, session.announced - random.randrange(22))
        output = random.choice(["sightings", "flags", "ignored", "hub_limits"])
        kind, path = random.choice(
            [
                ("evidence", f"/v1/rings/{account}/evidence?"),
                ("path", f"/v1/paths?from={account}&to_flagged=true&"),
                ("flagged", "/v1/rings?flagged=true&min_size=1&"),
                ("export", f"/v1/outputs/{output}?"),
            ]
        )
        ask = {"account": account, "epoch": epoch, "output": output}
        request = Request(kind, ask, "GET", f"{path}epoch={epoch}")
        if kind == "export":
            request.parse = lambda body: body.decode().splitlines()
        caller.call(random.randrange(session.run.nodes), request)

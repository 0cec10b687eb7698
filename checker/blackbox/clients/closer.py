"""Closes epochs on a fixed schedule, whatever the cluster is going through."""

from ..record import now
from .connection import Request
from .session import Session


def close_on_schedule(session: Session, period: float) -> None:
    """Every third epoch is closed by two votes. After a stall, the overdue ones come at once."""
    random, caller = session.random("closer"), session.caller(timeout=1)
    node, epoch = 0, 0
    while not session.stop_reading.wait(_until_due(session, epoch, period)):
        if epoch > 0 and session.started is None:
            continue
        for part in ["1/2", "0/2"] if epoch % 3 == 2 else [None]:
            while caller.call(node, _close(epoch, part)).status != 200:
                node = random.randrange(session.run.nodes)
                if session.stop_reading.wait(0.05):
                    return
        node = random.randrange(session.run.nodes) if random.random() < 0.1 else node
        epoch += 1


def close_needlessly(session: Session) -> None:
    """Closing an epoch again, or one far ahead, must change nothing."""
    random, caller = session.random("needless"), session.caller(timeout=2)
    while not session.stop_reading.wait(0.5):
        if session.announced >= 0:
            epoch = session.announced + random.choice([0, 10**6])
            caller.call(random.randrange(session.run.nodes), _close(epoch, None))


def _until_due(session: Session, epoch: int, period: float) -> float:
    return period if session.started is None else session.started + epoch * period - now()


def _close(epoch: int, part: str | None) -> Request:
    path = f"/v1/epochs/{epoch}/close" + (f"?part={part}" if part else "")
    return Request("close", {"epoch": epoch, "part": part}, "POST", path, role="write")

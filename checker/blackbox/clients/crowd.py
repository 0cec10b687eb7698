"""Starts all the clients, and stops them in an order that leaves nothing unsettled."""

import threading
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from ..record import Recorder, Run, Trouble, now
from . import intruder
from .closer import Closer, close_needlessly
from .connection import Target
from .investigator import FraudProducer, follow_alerts, investigate
from .load import run_load
from .producer import Producer
from .reader import Reader, follow_feed
from .session import Session, wait_until
from .subscriber import subscribe

#: Loading a large graph as epoch 0 may take minutes, and nothing is promised about that.
_LOADING = 600


@contextmanager
def crowd(
    run: Run, target: Target, folder: Path, program: Path, load: list[str]
) -> Iterator[Session]:
    """Records into `folder`. The body runs once epoch 0 is announced. The cluster must be new."""
    session = Session(run, target, Recorder(folder / "record.jsonl"), loaded=bool(load))
    session.recorder.note(run)
    nodes = range(run.nodes)
    if not wait_until(lambda: all(target.probe(node, "/servingz") for node in nodes)):
        raise SystemExit("error: the cluster did not form; read its nodes' logs")
    for complaint in intruder.complaints(target, session.random("intruder").choice(nodes)):
        session.recorder.note(Trouble(now(), complaint))
    others: list[Callable[[], None]]
    others = [partial(follow_feed, session), partial(close_needlessly, session)]
    others += [partial(subscribe, session, node) for node in nodes]
    others += [Reader(session, node).run for node in nodes]
    if load:
        others.append(partial(run_load, session, program, load, folder / "load.jsonl"))
    elif run.period:
        others.append(Closer(session, run.period).run)
    producers = [_start(session, Producer(session, node).run) for node in nodes]
    if run.fraud:
        producers += [_start(session, FraudProducer(session, node).run) for node in nodes]
        others += [partial(follow_alerts, session, node) for node in nodes]
        others.append(partial(investigate, session))
    threads = [_start(session, client) for client in others]
    try:
        wait_until(lambda: session.started, _LOADING)
        yield session
        session.stop_sending.set()
        for thread in producers:
            thread.join()
        wait_until(lambda: session.feed_read > session.last_epoch_used)
        wait_until(lambda: not run.fraud or session.alerts_read >= session.last_epoch_used)
    finally:
        session.stop_sending.set()
        session.stop_reading.set()
        for thread in threads:
            thread.join()


def _start(session: Session, client: Callable[[], None]) -> threading.Thread:
    def guarded() -> None:
        try:
            client()
        except Exception:  # Most likely a reply that is not in the documented form.
            session.recorder.note(Trouble(now(), f"a client failed: {traceback.format_exc()}"))

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread

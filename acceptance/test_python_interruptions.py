"""Wherever a signal interrupts the Python client's `send`, the batch can be settled and the client still works."""

import random
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import tidewater
from test_python_processes import in_children

BATCHES = 1500


def test_an_interrupted_batch_gives_its_id_and_counts_once_when_sent_again(start_cluster):
    client = start_cluster().client()

    def interrupt(_, frame):
        while frame and frame.f_code is not client.send.__code__:
            frame = frame.f_back
        if frame:
            raise KeyboardInterrupt

    def send_all(_):
        signal.signal(signal.SIGALRM, interrupt)
        # The interruptions are kept, as a notebook keeps its last, so that no finaliser tidies up.
        delays, interruptions, resends = random.Random(0), [], []
        with ThreadPoolExecutor(8) as others:
            for account in range(BATCHES):
                rows = [(0, account, 1)]
                try:
                    signal.setitimer(signal.ITIMER_REAL, 10 ** delays.uniform(-5, -2))
                    client.send(rows)
                except BaseException as error:  # noqa: BLE001 - `threading` may turn it into another error.
                    interruptions.append(error)
                    resends.append(others.submit(client.send, rows, batch_id=getattr(error, "batch_id", None)))
        signal.setitimer(signal.ITIMER_REAL, 0)
        # With a window of one batch, a single slot that had leaked would stop this.
        for _ in range(6):
            client._nodes._window.refused(float("inf"))
        client.close(client.send([(1, 2, 1)]))
        return {int(resend.result()) for resend in resends}

    # The test runner has its own use for this process's alarm.
    assert in_children(1, send_all) == [{0}]
    assert client.wait_for(0).changes == BATCHES + 1


def test_a_handlers_timeout_is_not_taken_for_the_networks():
    def time_out(*_):
        raise TimeoutError("my own")

    def wait_for_silent_node(_):
        signal.signal(signal.SIGALRM, time_out)
        with socket.create_server(("127.0.0.1", 0)) as silent:
            client = tidewater.Client(f"127.0.0.1:{silent.getsockname()[1]}", stall_timeout=10)
            try:
                signal.setitimer(signal.ITIMER_REAL, 0.5)
                client.send([(1, 2, 1)])
            except (TimeoutError, tidewater.Error) as error:
                return str(error)

    assert in_children(1, wait_for_silent_node) == ["my own"]

"""A cluster whose nodes can each be started with any program."""

import http.client
import itertools
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import tempfile
import time
from pathlib import Path

import tomllib
from harness import cannot_tell, csv, discard, expect_no_panic, free_ports, product, within

HEADERS = {
    "links": "from,to,delta",
    "unlinks": "from,to",
    "flags": "account,value",
    "ignored": "account,value",
    "hub_limits": "kind,max_degree",
    "sightings": "from,to,until",
}


def released():
    """The program of release 0.2."""
    path = Path(os.environ.get("TIDEWATER_RELEASED", Path(product()).parent / "edfac79/tidewater"))
    return path if path.exists() else cannot_tell("set TIDEWATER_RELEASED to the program of release 0.2")


class Site:
    def __init__(self, nodes, *flags, program=None, secure=False):
        self.program = str(program or product())
        self.folder, self.processes = Path(tempfile.mkdtemp(prefix="repro-")), {}
        self.dir, self.port, self.sequence = self.folder / "c", free_ports(60), itertools.count()
        hosts = ",".join(f"127.0.0.1:{self.port + 2 * it}" for it in range(nodes))
        where = ["--hosts", hosts] if secure else ["--nodes", nodes, "--port", self.port]
        self.must("init", self.dir, *where, *flags)

    def __enter__(self):
        for node in self.ids():
            self.start(node)
        self.must("form", self.dir)
        if self.await_ready(60) is None:
            self.__exit__()
            cannot_tell("the cluster did not form")
        return self

    def __exit__(self, *_):
        for node in list(self.processes):
            self.stop(node, signal.SIGKILL)
        discard(self.folder)

    def other_build(self, name="b"):
        """The same code under another hash, so it gives the same answers."""
        path = self.folder / f"tidewater-{name}"
        if subprocess.run(f"strip -o '{path}' '{product()}'", shell=True, capture_output=True).returncode:
            shutil.copy(product(), path)
        with open(path, "ab") as file:
            file.write(name.encode())
        return str(path)

    def command(self, *words, program=None, timeout=90):
        """(exit code, output). The code is None if the command had not ended in time."""
        try:
            words = [str(it) for it in (program or self.program, *words)]
            done = subprocess.run(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=timeout)
            expect_no_panic(done.stdout.decode())
            return done.returncode, done.stdout.decode().strip()
        except subprocess.TimeoutExpired as late:
            return None, (late.stdout or b"").decode().strip()

    def must(self, *words, **options):
        code, said = self.command(*words, **options)
        return said if code == 0 else cannot_tell(f"{words[0]} gave {code}: {said[-400:]}")

    def config(self):
        return tomllib.loads((self.dir / "cluster.toml").read_text())

    def ids(self):
        return [id for id, node in enumerate(self.config()["node"]) if not node.get("removed")]

    def addresses(self):
        return [self.config()["node"][it]["http"] for it in self.ids()]

    def set(self, name, value):
        path = self.dir / "cluster.toml"
        lines = [line for line in path.read_text().splitlines() if not line.startswith(f"{name} =")]
        (self.dir / "edited").write_text("\n".join([f"{name} = {json.dumps(value)}", *lines, ""]))
        (self.dir / "edited").rename(path)

    def data(self, node):
        return self.folder / f"data-{node}"

    def start(self, node, program=None, *flags, data=None, config=None):
        words = [program or self.program, "node", "--config", config or self.dir / "cluster.toml", "--id", node]
        with open(self.folder / f"{node}.log", "a") as log:
            words += ["--data", data or self.data(node), *flags]
            self.processes[node] = subprocess.Popen([str(it) for it in words], stdout=log, stderr=log)

    def stop(self, node, how=signal.SIGTERM):
        process = self.processes.pop(node)
        process.send_signal(how)
        return process.wait()

    def restart(self, node, program=None, *flags, how=signal.SIGTERM):
        self.stop(node, how)
        self.start(node, program, *flags)

    def log(self, node):
        return (self.folder / f"{node}.log").read_text()

    def connect(self, node, timeout, token=None):
        config = self.config()
        host, port = config["node"][node]["http"].rsplit(":", 1)
        if "tokens" not in config:
            return http.client.HTTPConnection(host, int(port), timeout=timeout), {}
        context = ssl.create_default_context(cafile=self.dir / "ca.pem")
        token = token or (self.dir / "admin.token").read_text().strip()
        connection = http.client.HTTPSConnection(host, int(port), timeout=timeout, context=context)
        return connection, {"Authorization": f"Bearer {token}"}

    def request(self, node, method, path, body=None, timeout=8, token=None):
        """(status, text). The status is None if there was no reply."""
        connection, headers = self.connect(node, timeout, token)
        if body:
            headers["Content-Type"] = "application/json" if body.startswith("{") else "text/csv"
        try:
            connection.request(method, path, body, headers)
            reply = connection.getresponse()
            return reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return None, repr(error)
        finally:
            connection.close()

    def ask(self, method, path, body=None, seconds=60):
        """Tries node after node until one gives a final reply."""
        deadline = time.time() + seconds
        while True:
            status, text = self.request(random.choice(self.ids()), method, path, body)
            if status not in (None, 429, 503) or time.time() > deadline:
                return status, text
            time.sleep(0.03)

    def get(self, path, seconds=60):
        status, text = self.ask("GET", path, seconds=seconds)
        return json.loads(text) if status == 200 else cannot_tell(f"GET {path}: {status} {text[:300]}")

    def status(self):
        return self.get("/v1/status")

    def put(self, rows, to="links", query=""):
        status, text = self.ask(
            "PUT", f"/v1/inputs/{to}/batches/put/{next(self.sequence)}{query}", csv(rows, HEADERS[to])
        )
        return json.loads(text)["epoch"] if status == 200 else cannot_tell(f"PUT: {status} {text[:300]}")

    def close(self, epoch, query=""):
        status, text = self.ask("POST", f"/v1/epochs/{epoch}/close{query}")
        return status == 200 or cannot_tell(f"close {epoch}: {status} {text[:300]}")

    def events(self, first, last, path="/v1/announcements", seconds=30, node=None):
        """The stream's events for those epochs, as far as they come in time."""
        heard, deadline = [], time.time() + seconds
        while first + len(heard) <= last and time.time() < deadline:
            connection, headers = self.connect(random.choice(self.ids()) if node is None else node, 5)
            try:
                connection.request("GET", f"{path}?from={first + len(heard)}", headers=headers)
                reply = connection.getresponse()
                if reply.status == 410:
                    return heard
                for line in reply:
                    if line.startswith(b"data:") and line.endswith(b"\n"):
                        heard.append(json.loads(line[5:]))
                    if first + len(heard) > last or time.time() > deadline:
                        break
            except (OSError, http.client.HTTPException):
                time.sleep(0.05)
            finally:
                connection.close()
        return heard

    def is_ready(self, node):
        return self.request(node, "GET", "/readyz", timeout=3)[0] == 200

    def await_ready(self, seconds=60, nodes=None):
        return within(seconds, lambda: time.sleep(0.05) or all(map(self.is_ready, nodes or list(self.processes))))

"""The command line: `local`, `refound`, `record` and `verify`."""

import argparse
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
from itertools import chain
from pathlib import Path

from . import record
from .clients.connection import Target
from .clients.crowd import crowd
from .local.cluster import Cluster
from .local.faults import FAULTS, HARDER, USUAL, ZONAL
from .local.faults.nemesis import Nemesis
from .local.firewall import Firewall
from .local.machines import Machines
from .local.proxy import Proxy
from .local.refounding import Refounding
from .verify import verdict
from .verify.history import History


def local(options: argparse.Namespace) -> bool:
    """Runs a cluster on this machine through faults, and checks what its clients saw."""
    folder = options.out or Path(tempfile.mkdtemp(prefix="tidewater-checker-"))
    replicas = options.replicas or options.zones or 1
    flags = ["--workers", str(options.nodes + 2), "--replicas", str(replicas)]
    flags += ["--zones", str(options.zones)] if options.zones else []
    flags += ["--epoch-every", f"{round(options.period * 1000)}ms" if options.timer else "manual"]
    cluster = _cluster(options, folder, flags)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if "full-disk" in options.faults:
            cluster.mount_small_disks()
        cluster.start(cluster.nodes)
        if options.harder:
            _crash_while_forming(cluster, random.Random(options.seed))
        cluster.form()
        run = _run(options, options.nodes)
        names = [*options.faults, *(HARDER if options.harder else [])]
        names = [*names, *(ZONAL if options.zones else [])] * options.rounds
        with crowd(run, cluster.target, folder, options.program, options.load) as session:
            Nemesis(cluster, session).run([(name, FAULTS[name]) for name in names])
    finally:
        cluster.stop()
    for crash in cluster.crashes:
        session.recorder.note(record.Trouble(record.now(), crash))
    if not _verify([folder / "record.jsonl"], options.program):
        print(f"the record, logs and data are in {folder}")
        return False
    if options.out:
        cluster.delete_data()
    else:
        shutil.rmtree(folder)
    return True


def _cluster(options: argparse.Namespace, folder: Path, flags: list[str]) -> Cluster:
    if options.kernel:
        return Machines(options.program, folder, options.nodes, flags, options.kernel)
    network = Firewall() if options.firewall else Proxy()
    tls = options.tls or options.firewall
    return Cluster(options.program, folder, options.nodes, tls, flags, network)


def _crash_while_forming(cluster: Cluster, chance: random.Random) -> None:
    for _ in range(8):
        commands = [cluster.begin_forming(), cluster.begin_forming()]
        time.sleep(chance.uniform(0, 0.3))
        cluster.restart(chance.sample(cluster.nodes, chance.randint(1, len(cluster.nodes))))
        for command in commands:
            command.kill()
            command.wait()


def refound(options: argparse.Namespace) -> bool:
    """Replaces all of a cluster's initial nodes, and tempts them to form a second cluster."""
    folder = Path(tempfile.mkdtemp(prefix="tidewater-checker-"))
    network = Firewall() if options.firewall else Proxy()
    cluster = Cluster(options.program, folder, options.nodes, True, ["--workers", "4"], network)
    try:
        found = list(Refounding(cluster, folder).violations())
    finally:
        cluster.stop()
    found += cluster.crashes
    print(*(f"VIOLATION {each}" for each in found), f"{len(found)} violations", sep="\n")
    if found:
        print(f"the record, logs and data are in {folder}")
    else:
        shutil.rmtree(folder)
    return not found


def remote(options: argparse.Namespace) -> bool:
    """Records a new cluster that something else is breaking, until SIGTERM or Ctrl-C."""
    options.out.mkdir(parents=True, exist_ok=True)
    target = Target(options.to.split(","), options.credentials)
    run = _run(options, len(target.addresses))
    with crowd(run, target, options.out, options.program, options.load):
        stop = threading.Event()
        for number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(number, lambda *_: stop.set())
        print("epoch 0 is announced: start the faults", flush=True)
        stop.wait(options.seconds)
    return True


def verify(options: argparse.Namespace) -> bool:
    """Checks a record, along with any files that list its faults."""
    return _verify(options.files, options.program)


def _run(options: argparse.Namespace, nodes: int) -> record.Run:
    return record.Run(nodes, options.seed, None if options.timer else options.period, options.fraud)


def _verify(files: list[Path], program: Path) -> bool:
    history = History(chain.from_iterable(map(record.read, files)))
    found = verdict.violations(history, program)
    print(verdict.report(history, found))
    return not found


def _absolute(path: str) -> Path:
    return Path(path).absolute()


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="checker/run", description=__doc__)
    commands = parser.add_subparsers(required=True)
    actions = {"local": local, "refound": refound, "record": remote, "verify": verify}
    for name, action in actions.items():
        command = commands.add_parser(name, help=action.__doc__, description=action.__doc__)
        command.set_defaults(action=action)
        command.add_argument("--program", type=_absolute, default="target/release/tidewater")
    here, again, there, check = commands.choices.values()
    for command, nodes in [(here, 5), (again, 3)]:
        command.add_argument("--nodes", type=int, default=nodes)
        command.add_argument("--firewall", action="store_true", help="no proxy; has TLS")
    for command in (here, there):
        add = command.add_argument
        add("--seed", type=int, default=random.randrange(10**6), help="random by default")
        add("--period", type=float, default=1 if command is there else 0.2, help="of an epoch")
        add("--out", type=Path, required=command is there, help="a new folder for the record")
        add("--fraud", action="store_true", help="use every input, and follow alerts")
        closer = command.add_mutually_exclusive_group().add_argument
        closer("--timer", action="store_true", help="the cluster closes epochs on its own timer")
        closer("--load", type=str.split, default=[], help="`tidewater bench`'s workload flags")
    here.add_argument("--replicas", type=int, help="by default 1, or one in each zone")
    here.add_argument("--zones", type=int, help=f"3 or more; adds {', '.join(ZONAL)}")
    here.add_argument("--kernel", type=_absolute, help="run each node in a virtual machine")
    here.add_argument("--tls", action="store_true", help="with TLS and tokens")
    named = [name for name in FAULTS if name not in ZONAL]
    here.add_argument("--faults", nargs="*", choices=named, default=sorted(USUAL))
    here.add_argument("--harder", action="store_true", help=f"add {', '.join(HARDER)}")
    here.add_argument("--rounds", type=int, default=1, help="how often to inflict each fault")
    there.add_argument("--to", required=True, help="every node's HOST:PORT, in order of id")
    there.add_argument("--credentials", type=Path, help="the folder that `tidewater init` wrote")
    there.add_argument("--seconds", type=float, default=3600, help="stop after this long")
    check.add_argument("files", type=Path, nargs="+")
    return parser


if __name__ == "__main__":
    arguments = _parser().parse_args()
    sys.exit(0 if arguments.action(arguments) else 1)

"""The faults, by name. Each returns once a majority can talk and nothing more will be done."""

from . import damage, disks, network, processes, resizing, snapshots, zones
from .nemesis import Harm

#: Run by default. A seed's order of faults depends on this list, so new ones go in `HARDER`.
USUAL: dict[str, Harm] = {
    "corrupt": disks.corrupt,
    "kill-all": processes.kill_all,
    "kill-during-recovery": processes.kill_during_recovery,
    "kill-one": processes.kill_one,
    "partition": network.partition,
    "partition-one-way": network.partition_one_way,
    "partition-partly": network.partition_partly,
    "pause": processes.pause,
    "resize": resizing.resize,
    "roll-back": disks.roll_back,
    "wipe": disks.wipe,
}

#: Added by `--harder`.
HARDER: dict[str, Harm] = {
    "damage-fragments": damage.damage_fragments,
    "damage-log": damage.damage_log,
    "flap": processes.flap,
    "lose-one": processes.lose_one,
    "outage": processes.outage,
    "partition-left": network.partition_left,
    "roll-back-barely-seen": disks.roll_back_barely_seen,
    "rolling-restart": processes.rolling_restart,
    "starve": processes.starve,
}

#: These must be named: they need root or virtual machines, work only once, or take minutes.
SPECIAL: dict[str, Harm] = {
    "full-disk": disks.fill,
    "long-pause": processes.long_pause,
    "outgrow-originals": resizing.outgrow_originals,
    "resume-snapshot": snapshots.resume_snapshot,
    "rot": damage.rot,
}

#: Added by `--zones`.
ZONAL: dict[str, Harm] = {
    "change-replicas": zones.change_replicas,
    "lose-zone": zones.lose_zone,
    "partition-zone": zones.partition_zone,
    "pause-zone": zones.pause_zone,
}

FAULTS = USUAL | HARDER | SPECIAL | ZONAL

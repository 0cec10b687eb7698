"""A cluster whose nodes' clocks can be made wrong."""

import time
from datetime import UTC, datetime

from backups_harness import Site, shifted_clock


class Skewed(Site):
    """Node I's clock is off by `shift` seconds while the file `wrong-I` exists."""

    shift = 0

    def start(self, node: int) -> None:
        self.environment |= shifted_clock(self.folder / f"wrong-{node}", self.shift)
        super().start(node)

    def set_wrong(self, *nodes: int) -> None:
        for node in range(self.size):
            switch = self.folder / f"wrong-{node}"
            if node in nodes:
                switch.touch()
            else:
                switch.unlink(missing_ok=True)

    def sight(self, seconds: float) -> None:
        until = datetime.fromtimestamp(time.time() + seconds, UTC).isoformat()
        self.put(f"from,to,until\n1,2,{until}\n", "sightings")

    def look_up(self) -> tuple[int, str]:
        """Closes an epoch: (the size of the sighting's ring, when it closed)."""
        found = self.insist("GET", f"/v1/accounts/2?epoch={self.epoch()['epoch']}")
        return found["size"], found["closed_at"]

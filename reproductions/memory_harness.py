"""What the reproductions about small nodes share."""

import re
import time
from pathlib import Path

from harness import cannot_tell, verdict, within
from stress_harness import Aged

BUDGET_MIB = 512


class Small(Aged):
    """Three nodes of 512 MiB, with six workers."""

    def __init__(self, *flags: object, every: str = "manual") -> None:
        super().__init__(
            3, "--workers", 6, *flags, every=every, node_flags=("--memory", f"{BUDGET_MIB}MiB", "--threads", "1")
        )
        self.refusal = ""

    def takes(self, to: str, body: str, seconds: float = 0, node: int = 0) -> bool:
        """Whether the batch was acknowledged within so long. It is offered at least once."""
        path, deadline = f"/v1/inputs/{to}/batches/p/{next(self.sequence)}", time.time() + seconds
        while (reply := self.request(node, "PUT", path, body, timeout=60))[0] != 200:
            self.refusal = reply[1]
            if time.time() > deadline:
                return False
            time.sleep(0.2)
        return True

    def fill(self, to: str, body: str) -> None:
        if not self.takes(to, body, seconds=30):
            cannot_tell(f"a batch of {to} was refused: {self.refusal}")

    def highest_mib(self) -> int:
        statuses = "".join(Path(f"/proc/{it.pid}/status").read_text() for it in self.processes.values())
        return max(map(int, re.findall(r"VmHWM:\s*(\d+)", statuses)), default=0) >> 10

    def close(self, query: str = "") -> None:
        """Closes the open epoch. It must be announced, and no node may pass its budget."""

        def is_announced() -> bool:
            if (peak := self.highest_mib()) > BUDGET_MIB:
                verdict(False, f"epoch {epoch} took a node to {peak} of {BUDGET_MIB} MiB")
            return bool(self.insist("GET", "/v1/status").get("announced_epoch") == epoch)

        epoch = self.insist("GET", "/v1/status")["open_epoch"]
        self.insist("POST", f"/v1/epochs/{epoch}/close{query}")
        if within(90, is_announced) is None:
            verdict(False, f"epoch {epoch} was not announced: {self.insist('GET', '/v1/status')['warnings']}")

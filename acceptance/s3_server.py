"""A real S3 server, for a test to start, pause and kill."""

import shutil
import signal
import subprocess
import urllib.request
from pathlib import Path

from cluster import TOOLS, eventually, free_ports

KEY_ID, SECRET_KEY = "key-id-of-the-test", "secret-key-of-the-test"


class S3Server:
    """MinIO, with one bucket, which `url` names. It checks every request's signature."""

    url = "s3://bucket/tidewater"

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.address = f"127.0.0.1:{free_ports(1)}"
        (folder / "data" / "bucket").mkdir(parents=True)
        self.start()

    def environment(self) -> dict[str, str]:
        """What a node needs in order to use it."""
        endpoint = f"http://{self.address}"
        return {"AWS_ENDPOINT_URL": endpoint, "AWS_ACCESS_KEY_ID": KEY_ID, "AWS_SECRET_ACCESS_KEY": SECRET_KEY}

    def start(self) -> None:
        program = shutil.which("minio") or str(TOOLS / "minio" / "bin" / "minio")
        settings = {"MINIO_ROOT_USER": KEY_ID, "MINIO_ROOT_PASSWORD": SECRET_KEY, "HOME": str(self.folder)}
        settings |= {"MINIO_BROWSER": "off", "MINIO_UPDATE": "off"}
        command = [program, "server", "--quiet", "--address", self.address, str(self.folder / "data")]
        self.process = subprocess.Popen(command, env=settings)
        eventually(self._is_ready)

    def _is_ready(self) -> bool:
        try:
            with urllib.request.urlopen(f"http://{self.address}/minio/health/cluster"):
                return True
        except OSError:
            return False

    def pause(self) -> None:
        self.process.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def has_unread_request(self) -> bool:
        """Whether a client is waiting for the server, as while that is paused."""
        port = f":{int(self.address.split(':')[1]):04X}"
        sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        return any(it[1].endswith(port) and int(it[4].split(":")[1], 16) for it in sockets)

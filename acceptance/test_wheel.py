"""The wheel, in a new environment that has no Rust and cannot see the checkout."""

import os
import re
import subprocess
import sys
import venv
from pathlib import Path

from cluster import PROGRAM, TOOLS

ROOT = Path(__file__).parent.parent


def build_wheel(folder):
    """`maturin` moves the program that it is given, so it gets a copy."""
    subprocess.run(["strip", "-o", program := folder / "tidewater", PROGRAM], check=True)
    prebuilt = {"CARGO": str(ROOT / "acceptance/prebuilt-cargo"), "TIDEWATER_PROGRAM": str(program)}
    maturin = [Path(sys.executable).with_name("maturin"), "build", "--release", "--out", folder / "dist"]
    subprocess.run([*maturin, "--target-dir", folder / "target"], cwd=ROOT, env=os.environ | prebuilt, check=True)
    [wheel] = (folder / "dist").glob("tidewater_dataflow-*-py3-none-*.whl")
    return wheel


def test_the_wheel_alone_runs_the_main_job(tmp_path):
    wheel, scripts = build_wheel(tmp_path), tmp_path / "venv/bin"
    venv.create(scripts.parent, with_pip=True)
    (home := tmp_path / "home").mkdir()

    def run(program, *words):
        environment = {"PATH": str(home), "HOME": str(home), "TMPDIR": str(home)}
        return subprocess.check_output([scripts / program, *words], cwd=home, env=environment, text=True)

    run("pip", "install", "--no-cache-dir", "--no-index", "--find-links", TOOLS / "wheels", wheel)
    example = re.search(r"```python\n(.*?)```", (ROOT / "docs/python.md").read_text(), re.DOTALL)[1]
    assert "tidewater.local()" in example and run("python", "-c", example) == "[7, 9, 12]\n"
    version = wheel.name.split("-")[1]
    assert run("tidewater", "--version").split()[-1] == version
    assert f'version = "{version}"' in (ROOT / "python/pyproject.toml").read_text()
    assert f"image: tidewater:{version}" in (ROOT / "deploy/kubernetes.yaml").read_text()
    assert "All 11 answers match" in run("tidewater", "demo")
    assert list(home.iterdir()) == []
    assert list(scripts.parent.glob("lib/*/site-packages/tidewater/py.typed"))

#!/usr/bin/env python3
# Needs 6 GiB.
# Runs only when named.
"""Five nodes take a million sightings of a device that a hub limit cuts, and then refuse every row."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--limit")
runpy.run_path(str(Path(__file__).parent.parent / "fixed/sightings_of_one_device_stop_all_input.py"))

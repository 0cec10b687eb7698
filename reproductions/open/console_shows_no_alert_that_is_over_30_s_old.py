#!/usr/bin/env python3
# Runs only when named.
"""Causes 25 alerts on a cluster with the default timer, and opens the console 35 s later.

The manual says that analysts see the latest 50 alerts, and the cluster keeps these for an hour. The page reads only
the last 30 epochs, and says "None lately." With --control, it is opened at once.
"""

import shutil
import time

from harness import cannot_tell, verdict
from newcomer_harness import IS_CONTROL, small_cluster
from playwright.sync_api import sync_playwright

chromium = next(filter(None, map(shutil.which, ["chromium", "chromium-browser", "google-chrome"])), None)
if not chromium:
    cannot_tell("there is no Chromium")

with small_cluster(epoch_every="1s") as client, sync_playwright() as playwright:
    page = playwright.chromium.launch(executable_path=chromium).new_page()
    for first in range(0, 25, 5):
        epoch = client.wait_for(client.send([(first + n, True) for n in range(5)], input="flags")).epoch
    client.wait_for(epoch + (0 if IS_CONTROL else 35))
    kept = sum(len(client.get(f"/v1/alerts/{each}?max_size=1000")["rings"]) for each in range(epoch + 1))
    page.goto(f"http://{client.addresses[0]}/")
    alerts, deadline = page.locator("#alerts li:not(.note)"), time.time() + 15
    while alerts.count() < kept and time.time() < deadline:
        page.wait_for_timeout(200)
    shown = alerts.count()
if kept != 25:
    cannot_tell(f"the cluster has {kept} alerts")
verdict(shown >= kept, f"the console shows {shown} of the {kept} latest alerts")

#!/usr/bin/env python3
# Runs only when named.
"""Finds an account, splits its ring (not with --control), and opens the page's address in another browser."""

from console_harness import CONTROL, answer, console, find
from harness import Cluster, csv, verdict

with Cluster(3, "--workers", 4) as cluster:
    cluster.put(csv([(1, 2, 1), (2, 3, 1)]))
    cluster.finish(cluster.put("account,value\n1,true\n", to="flags"))
    with console(cluster) as page:
        hers = find(page, "3")
        if not CONTROL:
            cluster.finish(cluster.put(csv([(1, 2, -1)])))
        colleague = page.context.browser.new_page()
        colleague.goto(page.url)
        colleague.wait_for_timeout(3000)
        theirs = answer(colleague)
    verdict(hers == theirs, f"she sees {hers!r}; the colleague sees {theirs!r}")

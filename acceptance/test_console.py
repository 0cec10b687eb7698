"""The console in a real browser. Screenshots are left in target/acceptance."""

import csv
import re
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from browser import launch, search
from cluster import PROGRAM, TOOLS
from playwright.sync_api import expect, sync_playwright


def test_it_shows_live_latency_frontiers_nodes_and_a_ring(start_cluster, page):
    cluster = start_cluster()
    page.goto(f"http://{cluster.addresses[1]}/")
    expect(page.get_by_role("status")).to_contain_text("No epoch is final yet")

    cluster.client().send([(account, account + 1, 1) for account in range(1000, 1039)])
    workload = [PROGRAM, "generate", "--shape", "identity", "--scale", "0.0001", "--epochs", "40"]
    replay = [PROGRAM, "replay", "-", "--to", cluster.addresses[0]]
    subprocess.run(replay, input=subprocess.check_output(workload), check=True)

    expect(page.get_by_role("status")).to_contain_text("Epoch 40 is final. Epoch 41 is open.")
    expect(page.locator("#latency .bar")).to_have_count(40)
    expect(page.locator("#latency")).to_contain_text("300 ms")
    expect(page.locator("#nodes .up")).to_have_count(3)
    expect(page.locator(".operator.waits .frontier").first).to_contain_text("(41")
    expect(page.locator(".edge.feedback").first).to_be_attached()

    page.locator("#latency [data-epoch='39']").click()
    expect(page.locator("#traced")).to_contain_text(re.compile(r"Epoch 39.*workers.*announced at \d+ ms", re.S))
    expect(page.locator("#timeline .busy").first).to_be_attached()

    expect(search(page, "1017")).to_contain_text("is in ring 1000, of 40 accounts")
    expect(page.locator(".member")).to_have_count(40)
    page.screenshot(path=TOOLS / "console.png", full_page=True)
    expect(search(page, "18446744073709551615")).to_contain_text("18446744073709551615 has no links")
    expect(search(page, "<b>x")).to_contain_text("<b>x")


def test_an_alert_leads_to_its_ring_its_path_and_downloads_in_which_ids_stay_text(start_cluster, page):
    cluster = start_cluster(more_flags=["--ids", "text"])
    client, ids = cluster.client(), ["=1+1", "<img src=x onerror=alert(1)>", 'a&b#"c"']
    client.send([(ids[0], True)], input="flags")
    client.close(client.send([(ids[0], ids[1], 1)]))
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#alerts li")).to_have_count(1)
    client.close(client.send([(ids[1], ids[2], 1)]))
    expect(page.locator("#alerts li").first).to_contain_text("has 3 accounts, 1 flagged; 1 joined")
    page.locator("#alerts li").first.get_by_role("link", name=ids[2]).click()
    expect(page.locator("#path a")).to_have_text(ids[::-1])
    expect(page.locator(".link.on-path")).to_have_count(2)
    with page.expect_download() as download:
        page.get_by_role("button", name="Download members").click()
    rows = sorted(csv.reader(download.value.path().read_text("utf-8-sig").splitlines()[1:]))
    assert rows == [["'=1+1", "true"], [ids[1], "false"], [ids[2], "false"]]
    page.screenshot(path=TOOLS / "console-small-ring.png")

    client.close(client.send([(ids[1], ids[2], -1)]))
    client.wait_for(2)
    page.reload()
    expect(page.locator("#path a")).to_have_text(ids[::-1])
    expect(page.locator("img")).to_have_count(0)


def test_a_dense_ring_is_drawn_whole_and_a_huge_one_from_an_account_outwards(start_cluster, page):
    cluster = start_cluster()
    client = cluster.client()
    client.send([(a, b, 1) for a in range(1, 41) for b in range(1, a)])
    client.send([(1000 + it, 1000 + it // 4, 1) for it in range(1, 110_000)])
    client.send([(0, 1100, 1)])
    client.send([(0, True)], input="ignored")
    client.close(client.send([(1007, True)], input="flags"))
    page.goto(f"http://{cluster.addresses[0]}/#account=7&epoch=0")
    expect(page.locator(".link")).to_have_count(780)
    page.screenshot(path=TOOLS / "console-dense-ring.png")
    page.get_by_role("button", name="Largest flagged").click()
    expect(page.locator("#listed")).to_have_text("1000 has 110,000 accounts, 1 flagged")

    expect(search(page, "1100")).to_contain_text("Here are 120 near it")
    expect(page.locator("#path a")).to_have_text(["1100", "1025", "1006", "1001", "1007"])
    assert "0" not in page.locator("#ring title").all_text_contents()
    page.screenshot(path=TOOLS / "console-huge-ring.png")
    page.locator(".member.flagged").click()
    expect(page.locator("#path")).to_have_text("This account is flagged.")
    expect(page.locator("#ring")).to_contain_text("Evidence is given for up to 100,000 accounts")
    expect(page.get_by_role("button", name="Download")).to_have_count(0)


def test_it_says_what_is_wrong_as_nodes_fail(start_cluster, page):
    cluster = start_cluster(epoch_every="200ms")
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#latency .bar").first).to_be_attached()

    cluster.kill(2)
    expect(page.locator("#nodes .down")).to_contain_text("node 2: down")
    expect(page.locator("#verdict.trouble")).to_contain_text("1 of 3 nodes is down")
    page.screenshot(path=TOOLS / "console-node-down.png", full_page=True)
    cluster.kill(1)
    expect(page.get_by_role("status")).to_contain_text("no current view")
    expect(page.locator("#nodes .unknown")).to_have_count(3)
    cluster.kill(0)
    expect(page.get_by_role("status")).to_contain_text("does not answer")


def test_it_names_what_holds_an_epoch_back(start_cluster, page):
    """A real stall is over too soon to catch for certain, so this edits a real status."""
    cluster = start_cluster()
    status = cluster.client().status()
    status["holding_back"] = {"epoch": 7, "reason": "node 2 is silent", "nodes": [2]}
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#verdict.trouble")).to_contain_text("Epoch 7 is held back: node 2 is silent")
    expect(page.locator("#nodes .holding")).to_contain_text("node 2")


def test_it_stops_when_the_cluster_is_restored_from_a_copy(start_cluster, page):
    cluster = start_cluster()
    cluster.copy_disks()
    client = cluster.client()
    client.close(client.send([(1, 2, 1)]))
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.get_by_role("status")).to_contain_text("Epoch 0 is final")

    cluster.restore_disks()
    expect(page.locator("#verdict.trouble")).to_contain_text("gone back to before epoch 0")
    client.close(0)
    expect(page.locator("#verdict.trouble")).to_contain_text("restored from a copy")


def test_it_believes_no_node_that_has_gone_back_to_before_a_change_of_nodes(start_cluster, page):
    """The page is told of a change that the node has never seen, as if the node were restored since."""
    cluster = start_cluster()
    headers = {"tidewater-cluster": cluster.client().status()["cluster"], "tidewater-membership": "3"}
    page.route("**/v1/timings", lambda route: route.fulfill(json=[], headers=headers), times=1)
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#verdict.trouble")).to_contain_text("change of nodes")
    page.reload()
    expect(page.locator("#verdict.trouble")).to_contain_text("change of nodes")


def test_a_secure_cluster_shows_nothing_without_a_token(start_cluster, page):
    cluster = start_cluster(secure=True)
    page.goto(f"https://{cluster.addresses[0]}/")
    expect(page.get_by_label("Token")).to_be_visible()
    expect(page.locator("#nodes li")).to_have_count(0)

    page.get_by_label("Token").fill(cluster.token("read"))
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("#nodes .up")).to_have_count(3)
    expect(page.get_by_label("Token")).to_be_hidden()


def test_another_sites_page_can_link_to_it_but_can_neither_read_nor_change(start_cluster):
    cluster = start_cluster()
    client, node = cluster.client(), f"http://localhost:{cluster.port}"
    client.close(client.send([(1, 2, 1)]))
    client.wait_for(0)

    class Site(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("content-type", "text/html")
            self.end_headers()
            self.wfile.write(f'<a href="{node}/">console</a>'.encode())

    site = ThreadingHTTPServer(("127.0.0.1", 0), Site)
    threading.Thread(target=site.serve_forever, daemon=True).start()
    post = "([url, body]) => fetch(url, {method: 'POST', mode: 'no-cors', body}).then(() => 0)"
    get = "path => fetch(path).then(reply => reply.status)"
    with site, sync_playwright() as playwright:
        page = launch(playwright, "--host-resolver-rules=MAP evil* 127.0.0.1").new_page()
        # As after a rebinding: the page's own name leads to the node.
        for name in ["evil.example", "evil"]:
            page.goto(f"http://{name}:{cluster.port}/healthz")
            assert page.evaluate(get, "/v1/rings/1/members?epoch=0") == 403
        for name in ["evil.example", "localhost"]:
            page.goto(f"http://{name}:{site.server_port}/")
            page.evaluate(post, [f"{node}/v1/epochs/1/close", ""])
            page.evaluate(post, [f"{node}/v1/nodes", '{"remove": [2]}'])
        page.get_by_role("link").click()
        expect(page.locator("#nodes .up")).to_have_count(3)
        expect(search(page, "2")).to_contain_text("is in ring 1")
        site.shutdown()
    status = client.status()
    assert (status["open_epoch"], len(status["nodes"]), status["resizing"]) == (1, 3, None)

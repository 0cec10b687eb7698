"""What the console tells an analyst is whole and current, or says that it is not."""

import csv
import json
import re
import time
from collections.abc import Callable

from browser import search
from cluster import Cluster
from playwright.sync_api import Download, Page, Route, expect
from tidewater import Client

Start = Callable[..., Cluster]
TEXT = ["--ids", "text"]


def finish(client: Client) -> int:
    epoch: int = client.status()["open_epoch"]
    client.close(epoch)
    client.wait_for(epoch)
    return epoch


def visit(page: Page, client: Client, fragment: str = "") -> None:
    page.goto(f"http://{client.status()['nodes'][0]['address']}/{fragment}")
    expect(page.get_by_role("status")).to_contain_text("is open")


def download(page: Page, what: str) -> Download:
    with page.expect_download() as started:
        page.get_by_role("button", name=f"Download {what}").click()
    return started.value


def test_it_answers_for_the_very_id_that_was_asked_about(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1, more_flags=TEXT).client()
    odd = {"bob ": '"bob "', " bob": '" bob"', "bob\u00a0": r'"bob\u00a0"', ".": ".", "..": "..", "-": "-"}
    client.send([(it, "mallory", 1) for it in [*odd, "b\nob"]] + [("bob", "alice", 1)], allow_ids=["-"])
    client.send([("mallory", f"mule{it}", 1) for it in range(130)])
    client.send([("mallory", True)], input="flags")
    finish(client)
    visit(page, client, "#account=b%0Aob")
    page.get_by_role("button", name="Find").click()
    expect(page.locator("#path a")).to_have_text([r'"b\nob"', "mallory"])
    for account, shown in odd.items():
        expect(search(page, account)).to_contain_text(f"account {shown} is in ring")
        expect(page.locator("#path a")).to_have_text([shown, "mallory"])
        assert json.loads(download(page, "evidence").path().read_text())["size"] == 138


def test_no_ring_stays_during_a_look_up_and_the_address_names_what_is_shown(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1).client()
    client.send([(1, 2, 1), (7, 8, 1), (8, 9, 1), (20, 21, 1)])
    client.send([(20, True)], input="ignored")
    finish(client)
    visit(page, client)
    expect(search(page, " 2 ")).to_contain_text("is in ring 1")
    page.go_back()
    expect(page.locator("#ring")).to_be_empty()
    expect(search(page, "2")).to_contain_text("is in ring 1")

    held: list[Route] = []
    page.route("**/v1/rings/9/evidence*", lambda route: held.append(route), times=1)
    expect(search(page, "9")).to_have_text("Looking up 9…")
    while not held:
        page.wait_for_timeout(20)
    held[0].continue_()
    file = download(page, "evidence")
    assert (file.suggested_filename, json.loads(file.path().read_text())["ring"]) == ("ring-7-epoch-0.json", "7")

    page.get_by_role("button", name="Largest", exact=True).click()
    expect(page.locator("#listed-caption")).to_have_text("Largest rings as of epoch 0:")
    client.send([(7, 8, -1)])
    finish(client)
    page.reload()
    expect(page.locator("#ring")).to_contain_text("As of epoch 0, account 9 is in ring 7")
    page.get_by_role("link", name="Show the latest epoch").click()
    expect(page.locator("#ring")).to_contain_text("As of epoch 1, account 9 is in ring 8")
    expect(search(page, "20")).to_contain_text("has no links that connect: it is ignored.")
    expect(search(page, "30")).to_contain_text("account 30 has no links.")
    visit(page, client, "#account=1&epoch=abc")
    expect(page.locator("#ring")).to_contain_text("must be a whole number")


def test_a_large_ring_is_drawn_with_every_link_and_flag_and_can_be_explored(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1).client()
    links = {(it * prime % 499 % it, it) for it in range(1, 500) for prime in (101, 211, 307)}
    flagged = set(range(3, 500, 7))
    star, chain = [(1000, it) for it in range(1001, 1250)], [(it, it + 1) for it in range(2000, 2300)]
    client.send([(*link, 1) for link in [*links, *star, *chain]])
    client.send([(it, True) for it in range(1001, 1030)], input="ignored")
    client.send([(it, True) for it in [*flagged, 2300]], input="flags")
    finish(client)
    visit(page, client, "#account=250")
    expect(page.locator(".member")).to_have_count(120)
    drawn = set(map(int, page.locator("#ring title").all_text_contents()))
    assert page.locator(".link").count() == sum(set(link) <= drawn for link in links)
    assert page.locator(".member.flagged").count() == len(flagged & drawn) > 1

    expect(search(page, "1000")).to_contain_text("of 221 accounts. Here are 120")
    for listed in 200, 249:
        page.get_by_role("button", name="More links").click()
        expect(page.locator("#neighbours a")).to_have_count(listed)
    expect(search(page, "2000")).to_contain_text("of 301 accounts, 1 flagged. Here are 120")
    expect(page.locator("#path a")).to_have_count(301)


def test_it_shows_the_latest_alerts_however_old_and_offers_what_it_omits(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1).client()
    alerts, covered = page.locator("#alerts li > a"), page.locator("#alerts-covered")

    def flag(accounts: range, quiet_epochs: int) -> list[str]:
        client.send([(it, True) for it in accounts], input="flags")
        for _ in range(1 + quiet_epochs):
            finish(client)
        return [str(it) for it in accounts]

    first = flag(range(25), 35)
    visit(page, client)
    expect(alerts).to_have_text(first)
    expect(page.locator("#alerts li").first).to_contain_text(re.compile(r"epoch 0, [\d :-]+ UTC.*Flagged: 0"))
    page.context.set_offline(True)
    second = flag(range(100, 103), 35)
    page.context.set_offline(False)
    expect(alerts).to_have_text(second + first)
    expect(covered).to_have_text("28 alerts in epochs 0 to 71.")
    third = flag(range(200, 230), 1)
    expect(alerts).to_have_text(third + second + first)
    fourth = flag(range(300, 400), 0)
    expect(alerts).to_have_text(fourth[:50] + third + second + first)
    expect(covered).to_have_text("158 alerts in epochs 0 to 74.")

    page.reload()
    expect(alerts).to_have_text(fourth[:50])
    expect(page.locator("#alerts")).to_contain_text("Epoch 74 has 50 more alerts of rings with a flagged account.")
    expect(covered).to_have_text("100 alerts in epochs 74 to 74. Earlier epochs have yet to be read.")
    page.get_by_role("button", name="Show more").click()
    page.get_by_role("button", name="Show earlier alerts").click()
    expect(alerts).to_have_text(fourth + third + second + first)
    expect(page.get_by_role("button", name="Show")).to_have_count(0)


def test_it_says_which_alerts_expired_before_it_could_read_them(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1, keep="0s").client()
    client.send([(1, True)], input="flags")
    finish(client)
    visit(page, client)
    expect(page.locator("#alerts li > a")).to_have_count(1)
    page.context.set_offline(True)
    for _ in range(340):
        finish(client)
    page.context.set_offline(False)
    expect(page.locator("#alerts")).to_contain_text(re.compile(r"epochs 1 to \d+ are no longer kept"))
    page.reload()
    expect(page.locator("#alerts-covered")).to_contain_text("to 340. Earlier ones are no longer kept.")


def test_a_spreadsheet_cannot_take_a_member_for_another_id(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1, more_flags=TEXT).client()
    marked, plain = ["9007199254740993", "007", "1e5", "3/4", "TRUE", "=1+1", "'=1+1"], ["17", "3f2a-11", "hub"]
    client.send([("hub", it, 1) for it in marked + plain[:-1]], allow_ids=["TRUE"])
    finish(client)
    visit(page, client, "#account=hub")
    rows = csv.DictReader(download(page, "members").path().read_text("utf-8-sig").splitlines())
    assert {row["account"] for row in rows} == {*plain, *(f"'{it}" for it in marked)}


def test_a_slow_download_ends_and_a_failed_one_can_be_tried_again(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1).client()
    client.send([(it // 8, it, 1) for it in range(1, 10_000)])
    size = len(json.dumps(client.evidence(0, finish(client)), separators=(",", ":")))
    visit(page, client, "#account=0")
    page.route("**/evidence*", lambda route: route.abort(), times=1)
    page.get_by_role("button", name="Download evidence").click()
    expect(page.locator(".actions")).to_contain_text("does not answer")

    slow = {"offline": False, "latency": 0, "downloadThroughput": size / 11, "uploadThroughput": -1}
    session = page.context.new_cdp_session(page)
    session.send("Network.enable")
    session.send("Network.emulateNetworkConditions", slow)
    page.set_default_timeout(90_000)
    began = time.monotonic()
    assert len(json.loads(download(page, "evidence").path().read_text())["links"]) == 9999
    assert time.monotonic() - began > 10


def test_a_frozen_node_does_not_look_healthy_until_its_request_times_out(start_cluster: Start, page: Page) -> None:
    cluster = start_cluster(nodes=1)
    visit(page, cluster.client())
    cluster.pause(0)
    expect(page.locator(".stale #verdict.trouble")).to_contain_text("may be out of date")


def test_an_unsuitable_token_is_explained_and_asked_for_again(start_cluster: Start, page: Page) -> None:
    cluster = start_cluster(nodes=1, secure=True)
    sender = cluster.client("admin").tokens.add("sender", send=["links"])
    page.goto(f"https://{cluster.addresses[0]}/")

    def sign_in(token: str) -> None:
        page.get_by_label("Token").fill(token)
        page.get_by_role("button", name="Sign in").click()

    for token, why in (sender, "does not allow"), ("“abc”", "curly quotes"), ("wrong", "no valid token"):
        sign_in(token)
        expect(page.locator("#refusal")).to_contain_text(why)
    sign_in(cluster.token("read"))
    expect(page.locator("#nodes .up")).to_have_count(1)
    with page.expect_download() as metrics:
        page.get_by_role("link", name="Metrics").click()
    assert "# TYPE tidewater_" in metrics.value.path().read_text()
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()


def test_a_ring_of_any_size_says_that_a_load_was_unfinished(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1).client()
    client.send([(1, 2, 1)] + [(100, it, 1) for it in range(101, 300)])
    whole = finish(client)
    visit(page, client)
    assert page.request.post(f"{page.url}v1/bookmarks?name=loading-a@links&version=1&value=a.csv").ok
    partial = finish(client)
    for account in "1", "50", "100":
        expect(search(page, account)).to_contain_text(f"As of epoch {partial}, account {account} ")
        expect(page.locator("#ring")).to_contain_text("A load was unfinished")
    visit(page, client, f"#account=100&epoch={whole}")
    expect(page.locator("#ring")).to_contain_text(f"As of epoch {whole}")
    expect(page.locator("#ring")).not_to_contain_text("A load was unfinished")

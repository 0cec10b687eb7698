"""The console tells an analyst why a ring has changed, and lets them move through its members and its epochs."""

import json
import re

from browser import search
from playwright.sync_api import Page, expect
from test_console_alerts import flag
from test_console_answers import TEXT, Start, download, finish, visit


def test_an_alert_gives_its_reason_and_its_ring_shows_what_is_new(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1).client()
    client.send([(1, it, 1) for it in range(2, 42)] + [(50, 51, 1)])
    finish(client)
    flag(client, 2, 50)
    client.send([(7, 51, 1)])
    finish(client)
    flag(client, 9)
    visit(page, client)
    rows, news = page.locator("#alerts li"), page.locator("#news")
    reasons = ["3 flagged; a member is newly flagged", "; 2 flagged rings merged", *["; it had no flag before"] * 2]
    expect(rows).to_contain_text(reasons)
    expect(page.locator("#alerts")).not_to_contain_text("joined")

    rows.nth(1).get_by_role("link", name="50").last.click()
    expect(news).to_have_text("Newly connected (dashed) in this epoch: 7—51")
    expect(page.locator(".link.new")).to_have_count(1)
    expect(page.locator("#members a")).to_have_count(43)
    page.get_by_role("link", name="Later").click()
    expect(news).to_have_text("Newly flagged in this epoch: 9")
    expect(page.locator("#ring")).to_contain_text(re.compile(r"closed at [\d :-]+ UTC"))
    page.get_by_label("Epoch", exact=True).fill("0")
    page.get_by_role("button", name="Go").click()
    expect(page.locator("#ring")).to_contain_text("As of epoch 0, account 50 is in ring 50, of 2 accounts")
    visit(page, client, f"#account=1&epoch={'9' * 30}")
    expect(page.locator("#ring")).to_contain_text("has not been announced")


def test_a_large_ring_lists_its_members_and_its_alerts_can_be_let_in(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1).client()
    client.send([(0, it, 1) for it in range(1, 1200)])
    flag(client, 5)
    client.send([(0, 5000, 1)])
    finish(client)
    visit(page, client, "#account=7")
    expect(page.locator("#alerts-covered")).to_have_text("1 alert in epochs 0 to 1.")
    page.get_by_label("Leave out").fill("2000")
    page.get_by_role("button", name="Apply").click()
    expect(page.locator("#alerts-covered")).to_have_text("2 alerts in epochs 0 to 1.")
    for listed in 100, 200:
        page.get_by_role("button", name="List more").click()
        expect(page.locator("#members a")).to_have_text([str(it) for it in range(listed)])


def test_a_lone_fraudster_has_evidence_and_a_mistyped_id_is_doubted(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1, more_flags=TEXT).client()
    client.send([("a,b", True), ("a.b", True)], input="flags")
    finish(client)
    visit(page, client)
    names = set()
    for account in "a,b", "a.b":
        expect(search(page, account)).to_contain_text(f"{account} has no links. It is flagged.")
        file = download(page, "evidence")
        assert json.loads(file.path().read_text())["flagged_members"] == [account]
        names.add(file.suggested_filename)
    assert len(names) == 2
    expect(search(page, "ab")).to_contain_text("check its spelling")

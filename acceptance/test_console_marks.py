"""The console hides no flag, names the cause of each alert, and keeps its place while it is used."""

import json
from datetime import UTC, datetime

from browser import search
from playwright.sync_api import Page, expect
from test_console_alerts import flag
from test_console_answers import Start, download, finish, visit


def test_a_customer_of_a_flagged_device_that_connects_nothing_does_not_look_clean(
    start_cluster: Start, page: Page
) -> None:
    client = start_cluster(nodes=1).client()
    client.send([(100, it, 1) for it in range(25)] + [(0, 200, 1), (0, 300, 1)])
    client.send([("*", 20)], input="hub_limits")
    client.send([(300, True)], input="ignored")
    flag(client, 100)
    visit(page, client)
    expect(search(page, "0")).to_contain_text("It is linked to 100, which is flagged, but is over its limit")
    marks = page.locator("#neighbours a").evaluate_all("all => all.map((it) => it.dataset.marks ?? '')")
    assert marks == ["flagged, over its limit", "", "ignored"]
    expect(search(page, "100")).to_contain_text("It is flagged.")
    assert json.loads(download(page, "evidence").path().read_text())["muted"] == "over_limit"


def test_an_alert_in_a_large_ring_names_and_draws_its_cause(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1).client()
    client.send([(it, it + 1, 1) for it in [*range(249), *range(1000, 1249)]])
    flag(client, *range(15), 1000)
    flag(client, 240)
    client.send([(200, 1200, 1)])
    finish(client)
    visit(page, client)
    rows, news = page.locator("#alerts li"), page.locator("#news")
    expect(rows.nth(1)).to_contain_text("Newly flagged: 240")
    for row, said in (1, "Newly flagged in this epoch among these accounts: 240"), (0, "200—1200"):
        rows.nth(row).get_by_role("link").first.click()
        expect(news).to_contain_text(said)
    expect(page.locator(".link.new")).to_have_count(1)


def test_an_alert_gives_every_reason_and_says_who_left_whom(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1).client()
    client.send([(1, 2, 1), (2, 3, 1)])
    flag(client, 1, 50)
    client.send([(3, 4, 1)])
    flag(client, 2)
    client.send([(3, 4, -1)])
    client.send([(50, False)], input="flags")
    finish(client)
    visit(page, client)
    rows = page.locator("#alerts li")
    expect(rows.nth(3)).to_contain_text("1 joined; a member is newly flagged")
    expect(rows.nth(1)).to_contain_text("4 has 1 account; it has left a flagged ring")
    rows.nth(1).get_by_role("link").first.click()
    expect(page.locator("#ring")).to_contain_text("In the epoch before, it was in ring 1, of 4 accounts, 2 flagged.")
    rows.nth(2).get_by_role("link").first.click()
    expect(page.locator("#ring")).to_contain_text("account 50 has no links. Its flag was cleared in this epoch.")


def test_links_say_what_holds_them_and_flagged_members_are_red(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1).client()
    client.send([(0, 1, 1), (0, 2, 1), (0, 2, 1), *((1, it, 1) for it in range(10, 65))])
    client.send([(0, 3, datetime(2200, 1, 1, tzinfo=UTC))], input="sightings")
    client.send_keyed([{"card": 1, "from": 0, "to": 4}], source="cards", key="card")
    flag(client, 20, 30)
    visit(page, client, "#account=0")
    expect(page.locator("#members a.flagged")).to_have_text(["20", "30"])
    marks = page.locator("#neighbours a").evaluate_all("all => all.map((it) => it.dataset.marks ?? '')")
    assert marks == ["", "a sum of 2", "a sighting until 2200-01-01 00:00:00 UTC", "1 key"]


def test_a_flood_of_alerts_takes_no_row_from_under_the_pointer(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1).client()
    flag(client, 5000)
    visit(page, client)
    links = page.locator("#alerts li > a")
    links.first.hover()
    for epoch in range(24):
        flag(client, *range(50 * epoch, 50 * epoch + 50))
    expect(page.locator("#alerts-waiting")).to_contain_text("At least 1,")
    assert links.all_text_contents() == ["5000"]
    page.mouse.move(0, 0)
    expect(page.locator("#alerts-covered")).to_contain_text("1,000 alerts in epochs 5 to 24.")


def test_a_tap_on_a_phone_brings_the_ring_into_view_and_holds_back_no_alert(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1).client()
    flag(client, *range(30))
    browser = page.context.browser
    assert browser is not None
    phone = browser.new_page(viewport={"width": 360, "height": 560}, has_touch=True, is_mobile=True)
    visit(phone, client)
    phone.locator("#alerts li > a").first.tap()
    expect(phone.locator("#ring p").first).to_be_in_viewport()
    flag(client, 77)
    expect(phone.locator("#alerts li > a").first).to_have_text("77")


def test_stepping_through_epochs_keeps_the_focus_and_stops_at_the_latest(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1).client()
    flag(client, 1)
    finish(client)
    visit(page, client, "#account=1&epoch=0")
    later = page.get_by_role("link", name="Later")
    later.press("Enter")
    expect(page.locator("#ring")).to_contain_text("As of epoch 1")
    expect(later).to_be_focused()
    later.press("Enter")
    expect(page.locator("#epochs")).to_contain_text("Epoch 1 is the latest.")

"""An analyst who watches the console misses no alert, and opens the one that was meant."""

from browser import search
from playwright.sync_api import Page, expect
from test_console_answers import Start, finish, visit
from tidewater import Client


def flag(client: Client, *accounts: int) -> None:
    client.send([(it, True) for it in accounts], input="flags")
    finish(client)


def test_flagged_rings_come_first_among_the_parts_of_a_broken_ring(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1).client()
    client.send([(0, it, 1) for it in range(1, 81)])
    flag(client, 80)
    client.send([(0, True)], input="ignored")
    flag(client, 500)
    visit(page, client)
    expect(page.locator("#alerts li > a")).to_have_text([str(it) for it in [80, 500, *range(50)]])
    expect(page.locator("#alerts")).to_contain_text("Epoch 1 has 30 more alerts of rings without a flagged account.")


def test_a_full_list_offers_the_alerts_that_it_has_dropped(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1).client()
    visit(page, client)
    for epoch in range(22):
        flag(client, *range(50 * epoch, 50 * epoch + 50))
    covered = page.locator("#alerts-covered")
    expect(covered).to_have_text("1,000 alerts in epochs 2 to 21. Earlier epochs have yet to be read.")
    for shown in "1,050 alerts in epochs 1 to 21. Earlier", "1,100 alerts in epochs 0 to 21.":
        page.get_by_role("button", name="Show earlier alerts").click()
        expect(covered).to_contain_text(shown)
    expect(page.locator("#alerts li > a")).to_have_count(1100)


def test_new_alerts_move_no_row_under_the_pointer_and_keep_the_focus(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1).client()
    flag(client, 1)
    visit(page, client)
    links = page.locator("#alerts li > a")
    links.first.focus()
    links.first.hover()
    place = links.first.bounding_box()
    flag(client, 2, 3)
    expect(page.locator("#alerts-waiting")).to_contain_text("2 new alerts")
    assert (links.all_text_contents(), links.first.bounding_box()) == (["1"], place)
    page.mouse.move(0, 0)
    expect(links).to_have_text(["2", "3", "1"])
    expect(links.last).to_be_focused()


def test_an_alert_that_failed_to_open_is_tried_again_as_of_its_epoch(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1).client()
    flag(client, 1)
    finish(client)
    visit(page, client)
    ring, link = page.locator("#ring"), page.locator("#alerts li > a")
    for again in link, page.get_by_role("button", name="Find"):
        expect(search(page, "1")).to_contain_text("As of epoch 1")
        page.route("**/v1/accounts/1?*", lambda route: route.abort(), times=1)
        link.click()
        expect(ring).to_contain_text("does not answer")
        again.click()
        expect(ring).to_contain_text("As of epoch 0")


def test_no_reply_may_be_cached(start_cluster: Start, page: Page) -> None:
    client = start_cluster(nodes=1, keep="0s").client()
    for _ in range(340):
        finish(client)
    visit(page, client)
    for path, status in ("", 200), ("v1/status", 200), ("v1/alerts/0", 410):
        reply = page.request.get(page.url + path)
        assert (reply.status, reply.headers["cache-control"]) == (status, "no-store")

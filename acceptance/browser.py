"""A page in Chromium, for the tests of the console."""

import re
import shutil
from collections.abc import Iterator

import pytest
from playwright.sync_api import Browser, Error, Locator, Page, Playwright, expect, sync_playwright

expect.set_options(timeout=60_000)


def launch(playwright: Playwright, *flags: str) -> Browser:
    program = next(filter(None, map(shutil.which, ["chromium", "chromium-browser", "google-chrome"])))
    return playwright.chromium.launch(executable_path=program, args=flags)


@pytest.fixture
def page() -> Iterator[Page]:
    """A page that fails the test if a script throws, or anything is fetched from elsewhere."""
    with sync_playwright() as playwright:
        browser = launch(playwright)
        page = browser.new_page(viewport={"width": 1240, "height": 900}, ignore_https_errors=True)
        errors: list[Error] = []
        urls: list[str] = []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: urls.append(request.url))
        yield page
        browser.close()
    assert errors == []
    assert all(re.match(r"https?://127\.0\.0\.1:", url) for url in urls)


def search(page: Page, account: str) -> Locator:
    page.get_by_label("Account", exact=True).fill(account)
    page.get_by_role("button", name="Find").click()
    return page.locator("#ring")

"""Uses the page of `stackbondctl web` in headless Chromium, for monitoring_test.cpp.

The group has three servers and two sites with two channels each, and site-0 is downloading.
"""

import argparse
from typing import Callable

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

TIMEOUT_S = 30


class Page:
    def __init__(self, driver: webdriver.Chrome) -> None:
        self.driver = driver

    def read_texts(self, selector: str) -> list[str]:
        script = "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)"
        return list(self.driver.execute_script(script, selector))  # type: ignore[no-untyped-call]

    def wait_for_texts(self, selector: str, is_expected: Callable[[list[str]], bool]) -> None:
        WebDriverWait(self.driver, TIMEOUT_S, 0.1).until(lambda _: is_expected(self.read_texts(selector)), selector)

    def open_subscriber(self, search_text: str, name: str) -> None:
        self.driver.find_element(By.ID, "search").send_keys(search_text)
        self.wait_for_texts("#search-title", lambda texts: f"“{search_text}”" in texts[0])
        assert self.read_texts("#search-results a") == [name]
        self.driver.find_element(By.CSS_SELECTOR, "#search-results a").click()
        self.wait_for_texts("#bundle-title", lambda texts: texts[0].startswith(name))


def check_page(page: Page, markup_name: str) -> None:
    page.wait_for_texts("#servers .state", lambda texts: texts == ["ready"] * 3)
    page.wait_for_texts("#busiest a", lambda texts: texts == ["site-0", "site-1"])
    page.wait_for_texts("#throughput-plot polyline", lambda texts: len(texts) >= 2)

    page.open_subscriber("100.64.0.2", "site-0")
    page.wait_for_texts("#diagnosis li", lambda texts: texts[0].startswith("the channels are full"))
    assert page.read_texts("#down_mbps-plot .legend span") == ["channel 0", "channel 1"]
    assert "join" in page.read_texts("#epochs td")

    page.open_subscriber("<IMG", markup_name)
    assert not page.read_texts("#injected")
    # A script error and a request that the content security policy blocks both appear here.
    assert page.driver.get_log("browser") == []  # type: ignore[no-untyped-call]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("markup_name", help="the name of a subscriber that contains an img element")
    arguments = parser.parse_args()
    options = webdriver.ChromeOptions()
    for flag in ["--headless", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--no-proxy-server"]:
        options.add_argument(flag)  # type: ignore[no-untyped-call]
    options.ignore_local_proxy_environment_variables()
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as driver:
        driver.get(arguments.url)
        check_page(Page(driver), arguments.markup_name)


if __name__ == "__main__":
    main()

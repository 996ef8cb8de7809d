"""Uses the page of `stackbondctl web` in headless Chromium, against a lab that monitoring_test.cpp has started."""

import argparse
import json
import os
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Callable, Iterator

from selenium import webdriver
from selenium.common.exceptions import TimeoutException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

URL = "http://127.0.0.1:4706/"
TIMEOUT_S = 30
MARKUP_NAME = "<img src=x id=injected>"


class Lab:
    def __init__(self, program_directory: Path, state_directory: Path, web_process_id: int) -> None:
        self.program_directory = program_directory
        self.state_directory = state_directory
        self.web_process_id = web_process_id

    def run_ctl(self, *arguments: str) -> Any:
        command = [str(self.program_directory / "stackbondctl"), "--json", "-c", str(self.state_directory / "ctl.toml")]
        return json.loads(subprocess.run([*command, *arguments], check=True, stdout=subprocess.PIPE).stdout)

    def apply_fault(self, keys: str) -> None:
        path = self.state_directory / "faults.toml"
        path.write_text(f"faults = [{{at_s = 0, {keys}}}]")
        program = self.program_directory / "stackbond-lab"
        subprocess.run([program, "fault", "--state-directory", self.state_directory, path], check=True)

    @contextmanager
    def restart_web(self) -> Iterator[None]:
        options = ["--timeout", "1", "-c", str(self.state_directory / "ctl.toml")]
        with subprocess.Popen([str(self.program_directory / "stackbondctl"), *options, "web"]) as process:
            try:
                yield
            finally:
                process.kill()

    def list_process_ids(self, *kinds: str) -> list[int]:
        topology = json.loads((self.state_directory / "topology.json").read_text())
        return [process["pid"] for kind in kinds for process in topology[kind]]


@contextmanager
def pause_processes(process_ids: list[int]) -> Iterator[None]:
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


class Page:
    def __init__(self, driver: webdriver.Chrome) -> None:
        self.driver = driver

    def run_script(self, script: str, *arguments: str) -> Any:
        return self.driver.execute_script(script, *arguments)  # type: ignore[no-untyped-call]

    def read_texts(self, selector: str) -> list[str]:
        script = "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)"
        return list(self.run_script(script, selector))

    def wait_for_texts(self, selector: str, is_expected: Callable[[list[str]], bool]) -> None:
        try:
            WebDriverWait(self.driver, TIMEOUT_S, 0.1).until(lambda _: is_expected(self.read_texts(selector)))
        except TimeoutException:
            raise AssertionError(f"{selector} has the texts {self.read_texts(selector)}") from None

    def wait_for_text(self, selector: str, expected_part: str) -> None:
        self.wait_for_texts(selector, lambda texts: any(expected_part in text for text in texts))

    def search_subscribers(self, text: str) -> list[str]:
        field = self.driver.find_element(By.ID, "search")
        field.clear()
        field.send_keys(text)
        self.wait_for_text("#search-title", f"“{text}”")
        return self.read_texts("#search-results a")

    def open_subscriber(self, search_text: str, name: str) -> None:
        assert self.search_subscribers(search_text)[0] == name
        self.driver.find_element(By.CSS_SELECTOR, "#search-results a").click()
        self.wait_for_text("#bundle-title", name)


def check_navigation(page: Page, lab: Lab) -> None:
    """Requires three servers, two sites with two channels each, a download at site-0, and MARKUP_NAME."""
    page.wait_for_texts("#servers .state", lambda texts: texts == ["ready"] * 3)
    page.wait_for_texts("#busiest a", lambda texts: texts == ["site-0", "site-1"])
    page.wait_for_texts("#throughput-plot polyline", lambda texts: len(texts) >= 2)

    page.open_subscriber(lab.run_ctl("show", "bundle", "site-0")["address"], "site-0")
    page.wait_for_text("#diagnosis li:first-child", "the channels are full")
    page.wait_for_texts("#down_mbps-plot .legend span", lambda texts: texts == ["wan0", "wan1"])
    assert "join" in page.read_texts("#epochs td")
    page.open_subscriber("site-1", "site-1")
    page.wait_for_texts("#channels td:nth-child(10)", lambda texts: texts == ["–", "–"])
    page.open_subscriber("site-0", "site-0")

    lab.apply_fault("kind = 'channel_blackhole', sites_percent = 100, profile = 'a'")
    page.wait_for_texts("#channels .state", lambda texts: texts == ["down", "up"])
    script = "return [...document.querySelectorAll(arguments[0])].reduce((sum, line) => sum + line.points.length, 0)"
    down_count, up_count = (page.run_script(script, f"#rtt_ms-plot polyline.series-{index}") for index in (0, 1))
    WebDriverWait(page.driver, TIMEOUT_S, 0.1).until(
        lambda _: page.run_script(script, "#rtt_ms-plot polyline.series-1") >= up_count + 2)
    assert page.run_script(script, "#rtt_ms-plot polyline.series-0") <= down_count

    page.open_subscriber("<IMG", MARKUP_NAME)
    assert not page.read_texts("#injected")
    # A script error and a request that the content security policy blocks both appear here.
    assert page.driver.get_log("browser") == []  # type: ignore[no-untyped-call]


def check_search_and_refresh(page: Page, lab: Lab) -> None:
    """Requires two sites, and 3,000 further subscribers whose names start with "farm-"."""
    subscribers = lab.run_ctl("subscriber", "list")["subscribers"]
    subscriber = next(row for row in subscribers if row["address"].endswith(".1.1"))
    assert page.search_subscribers(subscriber["address"])[0] == subscriber["name"]
    assert "Only the best 50 are listed" in page.read_texts("#search-title")[0]
    assert page.search_subscribers(subscriber["ipv6_prefix"].replace("/64", "7")) == [subscriber["name"]]
    lab.run_ctl("subscriber", "set", "farm-5", "--routed-prefixes", "203.0.113.0/28")
    page.search_subscribers("203.0.113.9")
    page.wait_for_texts("#search-results a", lambda texts: texts == ["farm-5"])

    page.run_script("document.querySelector('#search-results a').focus()")
    lab.run_ctl("subscriber", "suspend", "farm-5")
    page.wait_for_texts("#search-results .state", lambda texts: texts == ["suspended"])
    assert page.run_script("return document.activeElement.textContent") == "farm-5"

    # A click whose press and release are several refreshes apart.
    page.wait_for_texts("#busiest a", lambda texts: len(texts) == 2)
    link = page.driver.find_element(By.CSS_SELECTOR, "#busiest a")
    name = link.text
    ActionChains(page.driver).click_and_hold(link).perform()  # type: ignore[no-untyped-call]
    time.sleep(4.5)
    ActionChains(page.driver).release().perform()  # type: ignore[no-untyped-call]
    page.wait_for_text("#bundle-title", name)


def check_outages(page: Page, lab: Lab) -> None:
    """Requires five servers with room for two new bundles each, and eight sites."""
    page.wait_for_texts("#health-tiles strong", lambda texts: texts[:1] == ["8"])
    page.wait_for_texts("#problems li", lambda texts: texts == [])

    with pause_processes([lab.web_process_id]):
        page.wait_for_text("#freshness li", "stackbondctl web does not answer. The grey figures are from")
        page.wait_for_texts("#health-view.stale, #group-view.stale", lambda texts: len(texts) == 2)
    page.wait_for_texts("#freshness li, .stale", lambda texts: texts == [])

    lab.apply_fault("kind = 'server_crash', servers = [3, 4]")
    for part in ["server-3 is evicted", "ledger member 10.0.0.5:2379 does not answer", "no server has room"]:
        page.wait_for_text("#problems li", part)
    page.wait_for_texts("#problems li",
                        lambda texts: texts == [problem["message"] for problem in lab.run_ctl("status")["problems"]])

    with pause_processes([*lab.list_process_ids("servers")[:3], *lab.list_process_ids("gateways")]):
        page.wait_for_text("#problems li", "no server is ready")
        page.wait_for_texts("#health-tiles strong", lambda texts: texts[0] == "unknown")
        page.wait_for_texts("#traffic-tiles strong", lambda texts: texts == ["unknown"] * 3)
        page.search_subscribers("site-")
        assert "active" not in page.read_texts("#search-results .state")
        page.open_subscriber("site-0", "site-0")
        assert page.read_texts("#bundle-title .state") != ["active"]
        assert page.read_texts("#bundle-tiles strong")[0] == "unknown"
        assert page.driver.find_element(By.CSS_SELECTOR, "#problems li").is_displayed()

        lab.apply_fault("kind = 'ledger_stop'")
        page.wait_for_text("#problems li", "the ledger is unreachable")
        page.wait_for_text("#freshness li", "and the other grey values are from the ledger of")


def check_old_and_unmeasured_values(page: Page, lab: Lab) -> None:
    """Requires two idle sites."""
    lab.run_ctl("subscriber", "set", "site-0", "--down-mbps", "0.25")
    page.open_subscriber("site-0", "site-0")
    page.wait_for_text("#bundle-tiles small", "plan: 0.25 Mbit/s")
    page.wait_for_texts("#channels td:nth-child(9)", lambda texts: texts == ["–", "–"])

    with pause_processes(lab.list_process_ids("sites")[:1]):
        page.wait_for_texts("#bundle-title .state", lambda texts: texts == ["disconnected"])
        page.search_subscribers("site-")
        page.wait_for_texts("#search-results .state", lambda texts: texts == ["disconnected", "active"])
        assert [row["state"] for row in lab.run_ctl("show", "bundles")["bundles"]] == ["disconnected", "active"]

    page.driver.get(URL)
    page.wait_for_texts("#health-tiles strong", lambda texts: texts[:1] == ["2"])
    lab.apply_fault("kind = 'ledger_stop'")
    page.wait_for_texts(".stale-ledger #health-tiles .from-ledger", lambda texts: len(texts) == 4)
    os.kill(lab.web_process_id, signal.SIGKILL)
    page.wait_for_text("#freshness li", "The page is not updating")
    with lab.restart_web():
        page.wait_for_texts("#health-tiles strong", lambda texts: texts[:4] == ["unknown"] * 4)


def check_history(page: Page, lab: Lab) -> None:
    """Requires a Prometheus that has both channels of site-0 now, and only channel 0 six days ago."""
    page.open_subscriber("site-0", "site-0")
    page.driver.find_element(By.CSS_SELECTOR, "#history-range [value='7d']").click()
    page.wait_for_text("#history-summary", "the mean over 42 min")
    assert page.read_texts("#up_percent-history .legend span") == ["wan0", "wan1"]
    assert len(page.read_texts("#rtt_ms-history polyline.series-0")) == 2
    assert len(page.read_texts("#rtt_ms-history polyline.series-1")) == 1

    page.driver.find_element(By.CSS_SELECTOR, "#history-range [value='custom']").click()
    script = """const field = document.getElementById(arguments[0]);
                field.value = arguments[1];
                field.dispatchEvent(new Event("change", {bubbles: true}));"""
    page.run_script(script, "history-to", "2001-01-01T00:00")
    page.run_script(script, "history-from", "2001-01-02T00:00")
    page.wait_for_text("#history-failure li", "from: expected a time in the past and before")
    page.run_script(script, "history-to", "2001-01-03T00:00")
    page.wait_for_text("#history-summary", "There is no data")
    page.run_script(script, "history-from", "20010-01-02T00:00")
    page.wait_for_text("#history-failure li", "from: ")
    assert "Down loss %" in page.read_texts("#channels th")


CHECKS = {"navigation": check_navigation, "search_and_refresh": check_search_and_refresh, "outages": check_outages,
          "history": check_history, "old_and_unmeasured_values": check_old_and_unmeasured_values}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("check", choices=CHECKS)
    parser.add_argument("program_directory", type=Path)
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("web_process_id", type=int)
    arguments = parser.parse_args()
    options = webdriver.ChromeOptions()
    for flag in ["--headless", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--no-proxy-server",
                 "--window-size=1400,1400"]:
        options.add_argument(flag)  # type: ignore[no-untyped-call]
    options.ignore_local_proxy_environment_variables()
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as driver:
        driver.get(URL)
        lab = Lab(arguments.program_directory, arguments.state_directory, arguments.web_process_id)
        CHECKS[arguments.check](Page(driver), lab)


if __name__ == "__main__":
    main()

#!/usr/bin/python3 -B
"""The commands, the API and the page list the offline sites, each channel's outages, and a carrier's outage.

A carrier fails at three sites for 12 s, during which all servers restart, and a fourth site loses its power. The page
is read in Chromium at two widths. A carrier's name and a label are markup, and must stay text.
"""

import datetime
import subprocess
import time

from fixture.api_client import ApiClient
from fixture.browser import DESKTOP_WIDTH, PAGE_URL, PHONE_WIDTH, Browser
from fixture.managed_sites import format_channel, list_differences, set_profile
from fixture.runner import PROGRAM_DIRECTORY, run_test
from fixture.server_group import Group, Site
from fixture.system import log_message, poll_until, run_command, wait_until

CARRIER = "<img src=x id=injected>"
OUTAGE_S = 12
RED = "rgb(220, 38, 38)"


def is_near(text: str | None, expected_time: float) -> bool:
    return text is not None and abs(datetime.datetime.fromisoformat(text).timestamp() - expected_time) < 5


def set_carrier_state(sites: list[Site], is_up: bool) -> float:
    for site in sites:
        run_command(f"ip link set {site.channels[1].peer} {'up' if is_up else 'down'}")
    return time.time()


def check_lists(group: Group, client: ApiClient, start_time: float) -> dict[str, object]:
    poll_until(lambda: group.run_ctl("show sites --state offline")["sites"][0]["offline_since"], 10)
    sites = group.run_ctl("show sites --state offline")["sites"]
    channels = group.run_ctl("show channels --state down --kind cellular --label region=north")["channels"]
    problems = {problem["code"]: problem["subject"] for problem in group.run_ctl("status")["problems"]}
    return {
        "offline": {site["name"]: is_near(site["offline_since"], start_time) for site in sites} == {"site-4": True},
        "down since": [is_near(channel["down_since"], start_time) for channel in channels] == [True] * 3,
        "carrier_outage": problems.get("carrier_outage") == f"{CARRIER} cellular in north" or problems,
        "API": poll_until(lambda: client.fetch_json("GET", "/v1/sites?state=offline")["sites"] == sites, 5),
        "metric": poll_until(lambda: 'code="carrier_outage"' in client.send_request("GET", "/metrics").text, 5),
    }


def check_page_during_outage(browser: Browser) -> dict[str, object]:
    actual: dict[str, object] = {}
    for width in (DESKTOP_WIDTH, PHONE_WIDTH):
        browser.open_link("", width)
        message = browser.read_texts("#common-outages")[0]
        actual[f"outage at {width}"] = f"{CARRIER} cellular in north, at 3 of 3" in message
        browser.read_texts("#carriers td")
        actual[f"group at {width}"] = browser.list_unreadable_elements(f"group-{width}") or True
        browser.driver.find_element("css selector", "#common-outages a").click()
        actual[f"red at {width}"] = browser.read_texts("#list .state", "getComputedStyle(element).color") == [RED] * 3
        actual[f"channels at {width}"] = browser.list_unreadable_elements(f"channels-{width}") or True
    return actual


def check_page_after_outage(browser: Browser) -> dict[str, object]:
    browser.open_link("#view=sites", DESKTOP_WIDTH)
    actual: dict[str, object] = {"offline first": browser.read_texts("#list a")[0] == "site-4"}
    browser.driver.find_element("link text", "site-1").click()
    browser.read_texts("#events td")
    browser.driver.find_element("css selector", "#history-range [value='1h']").click()
    browser.driver.find_element("id", "search").send_keys("site-4")
    link = browser.driver.current_url.removeprefix(PAGE_URL)
    for width in (DESKTOP_WIDTH, PHONE_WIDTH):
        browser.open_link(link, width)
        values = browser.read_texts("#search", "element.value") + browser.read_texts("#history-range", "element.value")
        actual[f"link at {width}"] = values + browser.read_texts("#search-results a") == ["site-4", "1h", "site-4"]
        actual[f"event at {width}"] = "wan1 was down for" in " ".join(browser.read_texts("#events td"))
        actual[f"mark at {width}"] = RED in browser.read_texts(".mark", "getComputedStyle(element).backgroundColor")
        actual[f"site at {width}"] = browser.list_unreadable_elements(f"site-{width}") or True
        actual[f"text at {width}"] = f"{CARRIER} cellular" in browser.read_texts("#channels td")
        browser.open_link("#view=sites", width)
        actual[f"label at {width}"] = f"note={CARRIER}" in browser.read_texts("#list td")
        actual[f"sites at {width}"] = browser.list_unreadable_elements(f"sites-{width}") or True
    browser.open_link("#bundle=4", PHONE_WIDTH)
    actual["offline site"] = browser.read_texts("#events .open-outage")[0].startswith("the site has been offline for")
    actual["offline site is readable"] = browser.list_unreadable_elements("offline-site") or True
    return actual


def check_outages() -> tuple[bool, str]:
    group = Group()
    servers = group.add_servers(2, idle_timeout_s=5)
    channels = format_channel("wan0", kind="dsl") + format_channel("wan1", kind="cellular", carrier=CARRIER)
    set_profile(group, "lte", channels)
    sites = group.connect_sites(3, options="--profile lte --label region=north") + group.connect_sites(1)
    ctl = [PROGRAM_DIRECTORY / "stackbondctl", "--config", group.directory / "ctl.toml"]
    run_command([*ctl, "subscriber", "set", "site-4", "--label", f"note={CARRIER}"])
    subprocess.Popen([*ctl, "web"], stderr=subprocess.DEVNULL)
    client = ApiClient(PAGE_URL.rstrip("/"), group.run_ctl("api-token add desk --role read")["token"])
    browser = Browser()
    wait_until("the carriers are stored", lambda: group.run_ctl("show channels --kind cellular")["match_count"] == 3)

    start_time = set_carrier_state(sites[:3], is_up=False)
    sites[3].stop_process()
    wait_until("site-4 is released", lambda: sites[3].get_bundle()["state"] == "offline", 15)
    actual = check_lists(group, client, start_time) | check_page_during_outage(browser)
    for server in servers:
        server.stop_process()
        server.start_process()
    group.wait_for_servers(servers)
    actual["after a restart"] = group.run_ctl("show channels --state down")["match_count"] == 3
    time.sleep(max(0, start_time + OUTAGE_S - time.time()))
    end_time = set_carrier_state(sites[:3], is_up=True)
    actual["ended"] = poll_until(lambda: group.run_ctl("show channels --state down")["match_count"] == 0, 10)
    actual["no problem"] = "carrier_outage" not in [problem["code"] for problem in group.run_ctl("status")["problems"]]
    events = [event for event in client.fetch_json("GET", "/v1/sites/1/events")["events"] if event["interface"]]
    log_message(f"an outage of {end_time - start_time:.1f} s: {events}")
    matches = [is_near(event["start"], start_time) and is_near(event["end"], end_time) for event in events]
    actual["one outage"] = matches == [True]
    actual |= check_page_after_outage(browser)
    sites[3].start_process()
    actual["returned"] = bool(poll_until(lambda: group.run_ctl("show events site-4")["events"][0]["end"], 10))
    return list_differences(dict.fromkeys(actual, True), actual)


run_test(check_outages)

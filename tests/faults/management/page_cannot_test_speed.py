#!/usr/bin/python3 -B
"""On a host without keys, the page runs a speed test with a `support` token, and explains a `read` token's refusal."""

import subprocess

from fixture.api_client import ApiClient
from fixture.browser import PAGE_URL, PHONE_WIDTH, Browser
from fixture.managed_sites import list_differences
from fixture.runner import PROGRAM_DIRECTORY, run_test
from fixture.server_group import Group
from fixture.system import poll_until, run_command, wait_until


def press_button(token: str) -> Browser:
    browser = Browser()
    # The browser keeps the password for the later requests, as it does after its dialog.
    browser.driver.get(PAGE_URL.replace("//", f"//desk:{token}@"))
    browser.open_link("#bundle=1", PHONE_WIDTH)
    browser.read_texts("#channels td")
    browser.driver.find_element("id", "speed-button").click()
    return browser


def check_page() -> tuple[bool, str]:
    group = Group()
    group.add_servers(1)
    site = group.connect_sites(1, [None])[0]
    for namespace, device in ((None, site.channels[0].peer), (site.namespace, site.channels[0].name)):
        run_command(f"tc qdisc add dev {device} root tbf rate 8mbit burst 8000 latency 50ms", namespace)
    key, certificate = group.directory / "api.key", group.directory / "api.crt"
    run_command(f"openssl req -x509 -newkey ed25519 -nodes -keyout {key} -out {certificate} -subj /CN=api "
                "-addext subjectAltName=IP:127.0.0.1")
    ctl = PROGRAM_DIRECTORY / "stackbondctl"
    subprocess.Popen([ctl, "--config", group.directory / "ctl.toml", "web", "--listen", "127.0.0.1:4707",
                      "--tls-certificate", certificate, "--tls-key", key])
    subprocess.Popen([ctl, "-c", "/absent", "web", "--api", "https://127.0.0.1:4707", "--api-ca-file", certificate])
    tokens = {role: group.run_ctl(f"api-token add {role} --role {role}")["token"] for role in ("read", "support")}
    wait_until("the API is ready", ApiClient(PAGE_URL.rstrip("/"), tokens["read"]).is_ready)
    browser = press_button(tokens["read"])
    actual: dict[str, object] = {
        "refusal": poll_until(lambda: "the role support" in browser.read_texts("main", "element.innerText")[0], 5)}
    browser = press_button(tokens["support"])
    texts = browser.read_texts("#speeds td[data-title*='Mbit']")
    actual["rates"] = [abs(float(text) / 8 - 1) < 0.1 for text in texts] == [True, True] or texts
    actual["readable"] = browser.list_unreadable_elements("speed-test") or True
    return list_differences(dict.fromkeys(actual, True), actual)


run_test(check_page)

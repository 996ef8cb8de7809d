#!/usr/bin/python3 -B
"""AGENT-1: a channel returns after its uplink gets a new address.

The site has one uplink, whose default route has no metric, as with `iface wan0 inet dhcp` on Debian. The trigger is
a new lease, applied with the commands of Debian's dhclient-script, which ignores a failure of `ip route add`.
With --control the route has the metric 100.
"""

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture, get_lan_path
from fixture.system import log_message, measure_time_until, run_command


def apply_lease(host_number, metric_option):
    run_command(
        f"""ip -4 address flush dev wan0 label wan0
        ip -4 address add 10.1.0.{host_number}/24 dev wan0 label wan0
        ip -4 route add default via 10.1.0.1 dev wan0 {metric_option} || true""",
        "site",
    )
    log_message(f"applied the lease 10.1.0.{host_number}")


def check_return():
    fixture = Fixture()
    metric_option = "metric 100" if IS_CONTROL else ""
    fixture.create_site(uplink_count=1, has_static_addresses=False)
    apply_lease(20, metric_option)
    fixture.start_group()
    fixture.add_subscriber(uplink_count=1)
    fixture.start_agent()
    fixture.wait_for_service()
    apply_lease(21, metric_option)
    # The timeout exceeds the 60 s after which the agent removes its own default route.
    return_time_s = measure_time_until(lambda: get_lan_path() == "bundle", 90, interval_s=0.5)
    log_message(fixture.summarize_status())
    default_routes = run_command("ip -4 route show default", "site").splitlines()
    return (
        return_time_s is not None,
        format_result(
            "service after the new lease",
            (f"service after {return_time_s:.1f} s" if return_time_s is not None else "no service for 90 s")
            + f", default routes {default_routes}",
        ),
    )


run_test(check_return)

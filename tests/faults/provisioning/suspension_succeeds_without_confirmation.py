#!/usr/bin/python3 -B
"""SUB-9, SUB-11: `suspend`, `remove` and `rotate-key --revoke` succeed only if the traffic has stopped.

No server and no gateway can reach the ledger's client port. The operator reaches the ledger, at first no other
process, and then the servers too. --control blocks no port.
"""

from fixture.provisioning_lab import CORE_ADDRESS, Lab, generate_public_key
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import SetupError, run_command

LEDGER_RULES = "table inet test { chain input { type filter hook input priority 0; tcp sport 2379 drop; }; }"


def check_commands():
    with Lab(site_count=3) as lab:
        sites = lab.read_topology()["sites"]
        commands = [["suspend"], ["remove"], ["rotate-key", "--revoke", "--public-key", generate_public_key()]]

        def has_service(site):
            command = ["ping", "-c", 2, "-i", 0.2, "-W", 0.5, CORE_ADDRESS]
            return lab.run_in_namespace(site["namespace"], *command).returncode == 0

        def run_commands():
            """Returns each command's exit status, and whether its site has service right afterwards."""
            return [
                (lab.try_ctl("subscriber", command[0], site["name"], *command[1:]).returncode, has_service(site))
                for command, site in zip(commands, sites)
            ]

        def block_management(match):
            """Rejects the operator's TCP connections that `match` selects."""
            rule = f"{match} meta l4proto tcp reject with tcp reset"
            table = f"table inet test {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"
            run_command(["nft", f"flush ruleset; {table}"], lab.management_namespace)

        if not all(map(has_service, sites)):
            raise SetupError("a site has no service")
        if IS_CONTROL:
            return compare_values({"results": [(0, False)] * 3}, {"results": run_commands()})
        gateway_addresses = [row["trunk_address"].split(":")[0] for row in lab.run_ctl("show", "gateways")["gateways"]]
        for host in lab.topology["servers"] + lab.topology["gateways"]:
            run_command(["nft", LEDGER_RULES], host["namespace"])
        block_management("tcp dport != 2379")
        results = {"only the ledger": run_commands()}
        block_management(f"ip daddr {{ {', '.join(gateway_addresses)} }}")
        results["the servers too"] = run_commands()
        return compare_values({"only the ledger": [(1, True)] * 3, "the servers too": [(0, False)] * 3}, results)


run_test(check_commands)

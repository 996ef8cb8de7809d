"""Derives the workloads other than the peak on which efficiency is measured. Each runs in real time on 32 CPUs.

The fifth workload, kernel TCP over IPv6 with aggregates, needs real agents: see tcp_efficiency.py.
"""

from peak_scenarios import PeakScenario

SMALL_PACKETS = [[64, 100]]
TWO_SERVERS = {"count": 2, "max_bundles": 3500, "gateways": 2, "gateway_threads": 1, "shards": 32}

WORKLOAD_SCENARIOS = {
    "six_servers": PeakScenario(
        "busy_hour", 17, [], site_share=1 / 4, cpu_count=32, traffic={"down_mbps": 13875, "up_mbps": 1125},
        servers={"count": 6, "gateways": 3, "gateway_threads": 3, "shards": 32}),
    "light_sites": PeakScenario(
        "busy_hour", 27, [], warmup_s=19, dial_window_s=16, cpu_count=32, traffic={"down_mbps": 2775, "up_mbps": 225},
        servers={"workers": 1, "gateways": 3, "gateway_threads": 1, "shards": 32}),
    "upstream_heavy": PeakScenario(
        "busy_hour", 17, [], site_share=1 / 12, cpu_count=10, servers=TWO_SERVERS, profile={"up_mbps": 25},
        traffic={"down_mbps": 150, "up_mbps": 1850, "down_packet_mix": [[64, 72], [200, 12], [1280, 6], [1500, 10]],
                 "up_packet_mix": [[64, 12], [576, 5], [1280, 23], [1500, 60]]}),
    "small_packets": PeakScenario(
        "busy_hour", 17, [], site_share=1 / 12, cpu_count=10, servers=TWO_SERVERS,
        traffic={"down_mbps": 176, "up_mbps": 14, "down_packet_mix": SMALL_PACKETS, "up_packet_mix": SMALL_PACKETS}),
}

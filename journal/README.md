# Journal

Each file records one design decision: the problem, the options with their numbers, what failed, and the choice. An entry is not
updated when the code changes, so the manual and the code decide. [`bugs/AREA/`](bugs) has one short file for each bug that needed no
decision. Every author, tester and review that the journal mentions is a language model.

## Ownership and the ledger

- [Where stackbond departs from SGBP, L2F and RFC 1990](original_protocols.md)
- [Bids choose, etcd commits](ledger.md)
- [A coordinator per partition](coordinator_per_partition.md)
- [A fence at the core's edge](fence_at_the_gateway.md)
- [Stateless forwarding](stateless_forwarding.md)
- [Failure detection](failure_detection.md)
- [Health by progress](health_by_progress.md)
- [Servers measure the loss of their tunnels](tunnel_loss.md), partly superseded by [lossy_published_port.md](lossy_published_port.md)
- [Each agent leaves a lossy published port](lossy_published_port.md)
- [An owner avoids its holder's host](owner_placement.md)
- [Cells: few trunks for each thread, and samples of the servers](cells.md)
- [Planned moves](planned_moves.md)
- [What planned moves still lose, and why](moves_on_starved_hosts.md)
- [The backlog of a new term](resent_backlog.md)
- [Freeing an address](quarantine.md)
- [Failover with slow ledger disks](slow_ledger_disks.md)
- [Changing the group key](group_key_rotation.md)
- [The cost of a join, and of a search](join_cost.md)
- [Searching for a working ingress server](port_search.md)
- [Surviving a flood of forged and replayed datagrams](flood_protection.md)
- [Stream records with a size](stream_version_4.md)
- [A slow host drains itself, and a returned one fills up](slow_hosts.md)
- [The site repeats where its last terms began](term_starts.md)
- [Two points of presence](two_points_of_presence.md)
- [One key for each orphan](one_key_per_orphan.md)
- [A zone loses power under 40,000 sites](zone_power_loss.md)
- [What a mass failure waits for](mass_failover.md)

## Gateways and the core

- [Many small shards, placed by the gateways](shards.md), partly superseded by [placement_function.md](placement_function.md)
- [Replacing a failed gateway](gateway_takeover.md), partly superseded by [peer_forwarding.md](peer_forwarding.md) and [lease_by_servers_or_ledger.md](lease_by_servers_or_ledger.md)
- [Servers as witnesses of the gateways](witnesses.md), superseded by [counter_rows.md](counter_rows.md) and [lease_by_servers_or_ledger.md](lease_by_servers_or_ledger.md)
- [The routers fence a removed gateway](gateway_removal.md)
- [Forwarding between gateways instead of waiting for routers](peer_forwarding.md), partly superseded by [arrival_times.md](arrival_times.md)
- [A fast plain-IP core port](core_port.md)
- [Guarding the devices below the gateway's interface](device_guard.md)
- [Acknowledge after the core](acknowledge_after_the_core.md)
- [Confirming upstream packets by a probe](confirmation_by_probe.md), partly superseded by [path_states.md](path_states.md)
- [One probed state for each router and family](path_states.md)
- [Announcing routes through BIRD](route_announcer.md)
- [Writing the routers' side from the plan](routers_from_the_plan.md), partly superseded by [route_rank.md](route_rank.md)
- [IPv6 next hops from the plan](planned_next_hops.md)
- [A successor's route outranks its predecessor's](route_rank.md)
- [Trunks on a lossy fabric](trunk_loss.md)
- [The kernel's arrival times order a moving flow](arrival_times.md), partly superseded by [flow_history.md](flow_history.md)
- [The servers or the ledger grant a shard's lease](lease_by_servers_or_ledger.md)
- [The placement of a shard's roles is a pure function](placement_function.md)
- [Trunks between points of presence](distant_trunks.md)
- [One exit that knows what has passed](flow_history.md)
- [Only a side that can carry traffic wins a partition](side_that_serves.md)

## Counters, billing and RADIUS

- [Counters as rows with one writer each](counter_rows.md)
- [Counters across the loss of a gateway](counters_across_gateway_loss.md), partly superseded by [counter_rows.md](counter_rows.md)
- [Billing the payloads that never get a sequence number](billed_payloads.md)
- [Changing a connected subscriber, and rate plans](rate_plans.md)
- [RADIUS](radius.md), partly superseded by [radius_state_machine.md](radius_state_machine.md)
- [One RADIUS state machine for each User-Name](radius_state_machine.md)
- [A gateway's next process inherits its addresses and descriptors](counts_across_restarts.md)

## Provisioning and restores

- [Recovering the ledger](ledger_recovery.md), partly superseded by [restore_stamps.md](restore_stamps.md)
- [A restore merges by stamps](restore_stamps.md)
- [Backups and restores stream and resume](streaming_backups.md)
- [Usage snapshots are files on the members](usage_archive.md)
- [Address history and large ledgers](address_history.md)
- [Enrolment with one-time tokens](enrolment.md)
- [A restore keeps the upstream positions](restore_positions.md)
- [The API is a client of the provisioning library](http_api.md)
- [A site's IPv6 prefix follows from its IPv4 address](address_pools.md)
- [A request that nobody waits for](request_fences.md)
- [What a restore reads, refuses and withholds](restore_survivors.md)

## Bonding and the agent

- [The parts of a link](link_structure.md)
- [Late binding or earliest arrival](late_binding.md)
- [Congestion control of a channel](congestion_control.md)
- [Never worse than the best channel alone](best_channel.md)
- [A delay floor for BBR](bbr_delay_floor.md)
- [TCP's slow start on unmeasured channels](slow_start.md)
- [Channels whose rate varies](variable_channels.md)
- [Duplicating sparse flows](sparse_flow_duplication.md), superseded by [real_time_flows.md](real_time_flows.md)
- [Dormant channels and the light route](dormant_channels.md)
- [Channels over TCP](tcp_fallback.md)
- [Policy routing at the site](agent_policy_routing.md)
- [Which DNS answer the agent dials](server_addresses.md)
- [The outage policy](outage_policy.md)
- [Profiles travel as documents inside the session](site_profiles.md)
- [The agent counts and enforces data caps](data_caps.md)
- [A static agent](static_agent.md)
- [Real-time flows](real_time_flows.md)
- [A large transfer's delay from its handshake on](handshake_delay.md)
- [When a metered channel starts](metered_channels.md)
- [Parity and rest beside a call](parity_beside_calls.md)
- [A call that starts beside transfers](call_starts.md)
- [Numbering ahead, and what real senders do](numbering_ahead.md)
- [A site without service searches its settings](profile_search.md)

## Speed and overload

- [The first baseline](baseline.md), superseded by [lab_baseline.md](lab_baseline.md)
- [CPU efficiency](efficiency.md)
- [Batching the wake-ups of the event loop](batch_interval.md)
- [A link that works per burst](per_burst_link.md)
- [Memory latency, and what fits on one machine](memory_latency.md)
- [A worker's kernel time](server_io.md)
- [Sending Ethernet frames](frame_socket.md)
- [Batching dense flows](send_batching.md)
- [Longer batches on a busy worker](batch_level.md)
- [Coalescing writes to peers](write_coalescing.md)
- [One write per tunnel](tunnel_batches.md)
- [GSO, GRO and steering to workers](udp_batching_and_steering.md)
- [The gateway's cost per packet](gateway_speed.md)
- [The gateway's cost with plain IP](gateway_cost.md)
- [A worker's own code](worker_cost.md)
- [Fewer trunk writes, and the gateway's cache misses](trunk_writes.md)
- [A ring for each receiving CPU](cpu_rings.md)
- [The kernel's cost of sends and tunnels](send_cost.md)
- [The speed of 0.4.1 against 0.4.0](speed_of_0_4_1.md)
- [The cost that does not depend on the traffic](idle_cost.md)
- [The agent's CPU time](agent_cost.md)
- [Draining after an overload](overload.md)
- [A worker at its limit](worker_overload.md)
- [A gateway that falls behind](gateway_overload.md)
- [Who pays when a trunk or the core port is full](trunk_overload.md)
- [Counters under overload](starved_gateways.md)
- [Where the time goes](where_the_time_goes.md)
- [Overload costs only the excess](fair_share.md)
- [Calls pass an overload's backlog](calls_under_overload.md)
- [Light sites and late workers under overload](light_sites_under_overload.md)
- [A congested link between the hosts](congested_links.md)
- [A late worker keeps itself late](late_workers.md)

## Monitoring

- [Observability without a cost to the data plane](observability.md)
- [One health model](health_model.md)
- [Outages are in the subscriber's record](site_overview.md)

## The lab and the tests

- [A checker that judges from outside](checker.md)
- [A range of seeds and reduced plans instead of a list of failed seeds](seed_gate.md)
- [Two routers in the simulator, and what the checker excuses](simulated_core.md)
- [One stall rule with a closed list of excuses](stall_rule.md), partly superseded by [seed_gate.md](seed_gate.md)
- [The checker and the tests allowed more than the promises](stricter_checker.md), partly superseded by [simulated_core.md](simulated_core.md)
- [Deterministic simulation](simulator.md), partly superseded by [seed_gate.md](seed_gate.md)
- [The lab's network](lab_network.md)
- [The load generator](load_generator.md)
- [The lab on many hosts](many_hosts.md)
- [The time of `make test`](test_time.md)
- [Fault tests by subsystem, in two targets](test_layout.md)
- [The tests of the faults found in release 0.2.0](case_tests.md)
- [Reports from the field as tests](field_reports.md)
- [The lab's corrections, and the baseline for speed work](lab_baseline.md)
- [Zones on real processes](lab_zones.md)
- [Running the whole peak in dilated time](time_dilation.md)
- [Testing the upgrade from 0.4.0](upgrade_tests.md)
- [Tests that fail by chance](withheld_cpu_time.md)

## Measurements, audits and reviews

- [Audit of the assumptions about etcd, Linux and the cryptography](assumptions_audit.md)
- [Review of the tests that changed since 15c68c6](changed_tests_review.md)
- [A drain to a host with two emulated CPUs fails](emulated_host_starvation.md)
- [Figures of release 0.2.0](figures_of_0_2_0.md)
- [Figures of release 0.4.0](figures_of_0_4_0.md)
- [Audit of the first use](first_use_audit.md)
- [Measurements on idle hosts](idle_host_measurements.md)
- [Why random plans miss a time limit](late_seeds.md)
- [Why `zones` plans miss a time limit](late_zone_seeds.md)
- [Uncounted packets on hosts that stall](uncounted_on_stalling_hosts.md)
- [Audit of the promises](promise_audit.md)
- [Random channel sets on real processes](real_random_sets.md)
- [Review of the tests and promises that changed since eae0d1e](review_of_replaced_tests_0_4_0.md)
- [Audit of the structure](structure_audit.md)
- [Review of changes that loosened a test](test_changes_review.md)
- [What remains of the 50,000 seeds from 130000000](traced_seeds.md)
- [The whole peak through faults](peak_runs.md)
- [First audit of the promises of 0.4.0](promise_audit_0_4_0.md)
- [Second audit of the promises of 0.4.0](second_promise_audit_0_4_0.md)
- [Review of the tests that changed with zones and overload](review_of_zones_and_overload_tests.md)
- [Review of the speed and API changes](review_of_speed_and_api_changes.md)
- [Review of the last changes before 0.4.0](review_of_release_changes.md)
- [The manual against the promises of 0.4.0](manual_against_promises.md)
- [Review of the test changes after 0.4.0](review_of_tests_after_0_4_0.md)

# A router kept its default route over a dead core link, and `init` erased the core's session

**Found by** three testers, models that wrote none of the code. A zone's core link dropped every frame and kept its carrier. Up to 9,688 upstream
packets in 30 s were acknowledged, billed and lost, while the router's BFD session was down. Adding a host ran `init` again, which replaced the file to
which the guide had appended that session, and cut off every site.

**Cause.** `init` did not know the core. The router passed on whatever default route its kernel had.

**Fix.** The plan has the core's addresses and AS number, and `init` writes the session for BIRD and FRR.

- With BIRD, the default routes of both families resolve through one IPv4 route that BFD watches. They are also installed and passed on as two halves,
  so a static default route that the router had before cannot keep the dead link in use.
- FRR 8.4 cannot tie a static route to BFD. It takes the default route from the core's session, and the router must have no other.

Taking the route from the session with BIRD too was the first idea. It needs a core that announces one, and still loses to a static route in the kernel.
An included local file would have kept the session, but could not have changed the generated default route.

**Result.** Real processes: stalls of 0.2 to 0.3 s with either daemon. 16 packets of 8 sites counted as delivered, which the router had sent before BFD
knew of the fault.

**Tests.** `dead_core_link_keeps_default_route`, with BIRD and FRR, and `InitTest.RoutersWithACoreSessionPassOnNoDefaultRouteOfTheKernel`.

**Cost.** A plan for two zones needs five more keys; the changelog has the step.

**Two holes in the first fix,** which a further tester found:

- With `bfd_interval_ms = 0`, nothing ended BIRD's default route. `init` now refuses a core session without BFD.
- A restart of FRR removed the router's only default route before the gateways had left it, and about 70 of 20,000 packets were acknowledged and lost.
  The service's drop-in now puts a route through the core into the kernel's last table. `frr_restart_loses_acknowledged_packets` shows it. A router with
  BIRD keeps its static default route for that.

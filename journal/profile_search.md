# A site without service searches its settings

## Problem

A profile's trial had one input, service or none, and one exit. It blamed the profile for a data cap, a suspension or an outage of the group, forgot it, and never
checked that the former settings gave service. A tester (a model that wrote none of the code) cut a site off for good, and got a used-up cap lifted.
[The first design](site_profiles.md#rollback) had rejected a second attempt, because it would repeat a bad profile's outage.

## Options

The times follow from the timers; only the chosen option was built.

| Option | Service after a line returns | Verdict |
|---|---|---|
| Alternate whole profiles, 60 s each | Up to 120 s | An unrelated outage leaves the site on whichever profile had its turn. |
| Dial on the channels of both profiles at once, and alternate only what conflicts | One join, or up to 20 s if gateways differ | Chosen. The channels that work show which profile to keep, so a bad one is not tried again. |
| Also dial on a channel of `agent.toml` that both profiles disable | The same | Rejected. Each outage of the other lines would undo `enabled = false`. |

A working channel says nothing about another gateway. If the search finds service with other than the preferred settings, those get a trial of 10 s.
A failed trial counts only if the next settings give service within 10 s; otherwise the outage had another cause.

The step with the gateways of `agent.toml` keeps the profile's gateway for an interface without a default route. Otherwise it would interrupt a fallback.

## Results

`ManagedRouterTest` runs an agent against two servers, through 30 random events per seed: profiles, caps, line failures, changed gateways, reboots and suspensions.
It checks that a permitted line gives service, that a closed one stays closed, and that no rollback lacks a failure. Seeds 1 to 999 passed; CI runs 12.

## Costs

- An unrelated outage during the trial of a bad profile, or a reboot in it, is followed by 10 s more without service.
- A site whose profile sets a gateway may need 10 s longer to return from an outage of over 60 s.
- A site whose applied profile disables its last working line needs a visit.

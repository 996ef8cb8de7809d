# A router that was off kept every outage open

An outage lasted until the probes returned through every router, so `show bundle` listed one for days while the other router carried everything.

A router with neither probes nor a BGP session may only have lost its link to this holder. But sessions end at both ends, so it then uses the other router's route or the
standby's, and both lead to a running gateway. Only a dead gateway's stale route is left, until the hold time. The outage therefore ends after 240 s, the longest that a plan allows.
My first version took 10 s, for the default of 9 s. A review found that a longer hold time could then hide a loss.

# A large transfer's delay from its handshake on

"Simulated" is `link_bench transfers --seed 77 --set-count 30`, with 60 cases. "Real" is single runs on real processes on a busy machine.

## Problem

BBR and QUIC size their windows by their lowest round trip. On DSL beside a geostationary link they got 13% of the satellite. The steps of
[bbr_delay_floor.md](bbr_delay_floor.md) take a minute and skip QUIC. Holding every connection would more than double the time of a page.

## Choice

A transfer that has been heavy for 5 s leaves an entry for its pair of addresses. The next three handshakes there are held for the lead time of the
slowest useful channel, unless that transfer still runs. Ports are no part of the key, since they change. Only a handshake is held, of TCP or of QUIC on
any port: any other new UDP flow may be a call. So a VPN gets no hold. Its packets start on the dominant channel if that is measured to be wider.

| | Before | After |
|---|---|---|
| Real: repeated BBR on DSL and a satellite, share of the satellite | 13% | 111, 110% |
| Real: BBR in OpenVPN, share of 5G | 28% | 100, 103% |
| Real: first and repeated CUBIC on the typical site, Mbit/s | | 60 in its first 10 s; 90 from second 6 |
| Real: the same for ngtcp2 | | 58; 79 |
| Simulated: repeated BBR gets 85% of all channels | 27 | 48 |
| Simulated: repeated CUBIC does | 30 | 26 |
| Simulated: BBR in a VPN gets 80% of the near channels in 10 s | 34 | 42 |

The modelled CUBIC loses a little, since it leaves slow start early and then grows at a longer round trip. It does not pace, and real CUBIC did not show that.

Timing every UDP flow on the dominant channel was rejected on paper. Light flows would start on a cellular channel that is merely presumed wide.

A hold first ended as soon as one second's rate no longer needed it, which one stall of a channel could cause. With the higher of that rate and its mean, repeated BBR on seven sets with a geostationary
channel went from 88.3 to 89.4% of all channels, and from 76 to 87% in the worst case (simulated, seed 5101). Taking the large first step of [bbr_delay_floor.md](bbr_delay_floor.md) only if it reaches the channel changed nothing.

## Tried and dropped

While a predicted transfer starts, only the dominant channel carried numbers, so that the others' skew could not end its slow start. No simulated count moved by
more than one. Real CUBIC had 92 against 90 Mbit/s, and ngtcp2 84 against 79, in one run each. That did not justify another mode.

## Not solved

A first quic-go connection gets 1.4 to 1.5 times one channel of the typical site, and the target is 1.8. Its rate grows by 0.5 Mbit/s each second without any drop. The cause was not isolated.
A repeated one got 96% of 5G and DSL, where the first got 58%.

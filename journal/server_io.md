# A worker's kernel time

## Problem

On `efficiency.toml` the workers spent 3.15 CPUs in the kernel and 0.55 in AES-GCM. Twice the efficiency of 0.2.0 left 2.7 for both.
All figures are from real processes on an idle 32-vCPU EPYC machine, with the scenario shortened to 23 s, and from one run each.

| Part, from `perf record -g` | CPUs |
|---|---|
| Sends to sites and tunnels, about 330,000 per second | 2.02 |
| Of those: the lab's receive path, which a local sender runs, and freeing the buffers that the lab has read | About 1.0 |
| `recvmmsg` | 0.35 |
| Trunk writes; trunk reads | 0.30; 0.24 |
| Sleeps and epoll | 0.11 |

A send costs about 6 us, of which the copy is 0.3. The 8 ms batch delay sets their number: about 250,000 per second are one batch of one
site. Another 12% are receipts and keepalive answers, and 15% follow their channel's previous send within 7 ms.

## Steps

Sequential runs differ by 5%, more than any step gains. Variants therefore took turns of 23 ms inside each worker, which summed its CPU time
per datagram for each. Two equal variants differed by up to 0.4%.

| Change | A worker's CPU time | Kept |
|---|---|---|
| Frames of up to 7,800 bytes in one slab object, instead of 2,048 | -1.8% with two workers per server, -1.2% with one | Yes |
| The same up to 3,700 or 16,000 bytes | +0.7%, -1.4% | No |
| A full send queue does not split a GSO batch | -0.8% | Yes |
| A send queue of 32 or 384 KB instead of 128 | +0.6% for both | No |
| Trunk reads of 256 KiB instead of 64 | 0 | No |
| Site datagrams through a BPF ring | Kernel time fell from 3.15 to 2.95 CPUs in two profiles. The totals did not show it. The generator's time did not rise. | Yes |
| A worker that polls its ring gets no wake-up | -0.3%, within the noise. The sender's CPU pays for that interrupt. | Yes |
| Tunnel datagrams through a ring too | Its interrupts took 0.03 to 0.2 CPUs, because most datagrams found the ring idle. | No |
| Full tunnel datagrams are padded, so that they share a GSO batch | Not measured alone | Yes |

The kernel wakes a ring's reader only if the reader's position equals the new record's. A worker that leaves its position 8 bytes behind thus
needs no flag that it shares with the program.

## Wrong guesses

- **Page zeroing** was thought to matter. It is 0.06 CPUs.
- **Dropping datagrams that had waited for 150 ms** (5af611e) was meant to keep a stall out of the sites' delay samples. After a 2 s stall of
  `dense_server_pause.toml` the last downstream flow resumed after 3.4 s instead of 2.0, with 124,000 relayed datagrams instead of 8,000: the late
  answers are what ends the sites' searches. It did remove a tail of about 25 sites whose uploads stay slow for 5 s ([worker_overload.md](worker_overload.md)).
- The ring's program first loaded only as root. Without `CAP_PERFMON` the verifier refused a structure's padding. Its test now has the unit's
  capabilities.

## Not built

`vmsplice` on trunks gained 2% in the prototype, and needs each page intact until the peer has read it. Holding tunnel and trunk writes more
often would save an estimated 0.2 CPUs, but adds about 1 ms to the median delay.

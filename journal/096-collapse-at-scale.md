# 096: At full scale, overload feeds itself

**Wrong guess.** The core had become a third cheaper, so we expected saturation to move from 500,000 a second to about 750,000. It stayed near
465,000, and beyond it the venue did worse than before. [382](382-faults-of-the-first-design.md) has the three new runs. Journal 097 found the cause, which is not the one guessed below. The earlier ramp, with 24 gateways of one desk:

| Offered a second, for 6 s each | Answered | p50, ms | p99, ms | Leader's cores | Leader sends, MB/s |
|---|---|---|---|---|---|
| 100,000 | 99,866 | 9 | 17 | 0.5 | 18 |
| 200,000 | 199,818 | 11 | 24 | 0.5 | 31 |
| 300,000 | 299,609 | 17 | 112 | 0.6 | 43 |
| 400,000 | 373,767 | 99 | 1,049 | 0.6 | 55 |
| 500,000 | 424,872 | 774 | 15,663 | 0.7 | 62 |
| 600,000 | 482,594 | 819 | 22,413 | 0.7 | 64 |
| 1,000,000 | 526,813 | 4,325 | 12,976 | 0.7 | 70 |

On that build, at 400,000 a second for 45 s, a leader kill cost 2.2 s, and waits passed 2 s without any fault too.

**What we saw.**

- Some machines lost three of their eight cores to the host. Their gateways fell behind and sent their clients away, and so in the end did gateways on
  sound machines. Leaving out the worst did not help, as another took their place.
- After the ramp's load had ended, the backlog took about two minutes to clear, at a fraction of the rate that the venue had just carried. No sequencer was short of processor time.
- In the run at 500,000, clients were sent away 220,000 times, and left a silent gateway 412,000 times. The p99 grew to minutes, while the median stayed near a second.
- 9,997 sessions never got their next response. Those that the report names were told that it was no longer retained. We had cut the archive from 4 GB to 1, which may
  be why it came to that within the run. Their later requests were never sequenced. Their earlier ones had executed, and 95,650 times a party to a trade did not hear of it. The checker found no
  wrong byte, and nothing that had been answered was lost.

**What we think** (reasoned, not shown). A session that moves must first read what it missed. Once that has left the gateways' memory it comes from the
archive, which is slow for thousands at once. The client takes the wait for silence and moves again, so it falls further behind, until the archive has dropped what it needs.
A session that stayed with a slow gateway would have been late, but no worse.

**What to try.** Reproduce it in a stepped test with a small `recent_output_mb`. Then: let a client stay while its gateway is fetching for it; stop shedding when
most gateways lag; and keep output for a time, not only up to a size. Until then, size the venue so that it is never saturated for more than a few seconds.

# 102: Letting a slow gateway's backlog go first did not help

**Problem.** After an outage one slow gateway makes its own clients late (099). We asked every gateway for its state five times a second during
[outage.toml](../experiments/overload/outage.toml): four seconds without a quorum at 300,000 a second, on one machine.

**Who comes last.** A desk may have a fixed number of requests in flight, so its rate falls as its replica lags. The quickest gateway held no session about 1.6 s after the
stream had resumed, and had by then taken its new requests too. The one that lagged most, by up to 145,000 records, needed 2.8 s.

**What limits the rate.** The stream ran at 700,000 to 1,000,000 records a second, but at about 500,000 in the first 0.6 s. In the one run that we profiled, replicas
ran for half of the time and desks for 55 to 75%, and both were waiting for a processor for much of the rest. Compilers were busy in gateways, relays and sequencers. **Half of a desk's time went
to `send`.** Each of its 6,000 held sessions is owed a heartbeat every 250 ms, which would be most of those calls (reasoned). An expired order is already
rejected before anything dear is done, so we looked for no cheaper path.

**What we tried** ([slow-gateway-first.patch](../experiments/overload/slow-gateway-first.patch)). For five seconds after an outage a desk's pool is given over again for each 25 ms
that it lags behind the foremost gateway, instead of each 150 ms behind the middle one, still six times at most. And a turn for the backlog takes nothing newer along.

In the stepped venue, with a backlog of 150,000, it did all that we hoped.

| Replicas' records a millisecond | Unanswered after 2 s, before | With only the shorter turn | With both |
|---|---|---|---|
| 85, 100, 100 | 10,248 | 8,202 | 0 |
| 65, 100, 100 | 16,783 | 15,948 | 0 |
| 50, 100, 100 | 16,275 | 13,715 | 6,674 |
| 60, 60, 60 | 36,050 | 30,539 | 30,539 |

On real processes it did not. These are all five runs, and all failed. For the slow gateway, `DRAG=gateway-2=1000` left one replica about 530,000 records a second.

| | Late outcomes, before | With the patch | Worst wait before, outage included | With the patch |
|---|---|---|---|---|
| No gateway slowed | 3,686 | 3,565; 737 | 4.6 s | 4.7; 4.9 s |
| One slowed | 20,208 | **59,847** | 4.8 s | **6.9 s** |

**So we did not keep it.** In the run with 737, the two gateways that lagged did finish among the first, but two runs of one build differ by more than the gain.
The slowed gateway reached its six pools, 98,000 requests, within a second. That is not half of its backlog, so most of it still did not go first.
We think that the rest of the harm is what 092 foresaw: an order that is sequenced sooner is accepted, waits for the replica and is late, where it would have
expired, which is never late. The stepped test counted only what was unanswered, and so could not see that. We did not find the cause of the 6.9 s.

| Not tried (reasoned) | |
|---|---|
| No limit on a lagging gateway's backlog | Its queue would grow with the outage, and more of its orders would be accepted late |
| Nobody's new requests before everybody's backlog | Needs a word between gateways. It spares a slow replica only what the quick ones add after they have finished, which is the last few tenths of the 2 s |
| Fewer heartbeats to held sessions | The likeliest gain on one machine. But a client leaves after 700 ms of silence, and desks are least punctual just then |

**Limit.** A replica must apply the whole venue's backlog before its clients' last outcomes. One that cannot do so in 2 s makes some of them late.

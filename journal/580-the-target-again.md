# 580: The target on separate machines, again

## The questions, each written before its runs

1. An order takes 20 ms on separate machines whose bare echo takes 1.1, and 2.3 ms on one machine ([480](480-the-target-on-separate-machines.md)). Which stages take that time, at a light load and in a crash?
   One machine has no such links, so it cannot say. Six front ends and seven machines for the load are enough for the mix of `twice-the-peak.toml`.
2. What do compression of the links between nodes, CUBIC, the pace of entries and attestations, and spinning each gain there? One build takes turns among the designs within a run, so that all meet the same noise.
3. With the core in flat memory, a cheaper risk role, readers that catch up and clients that get past a lost zone, what does `target.toml` do, and what gives way next? Does `upgrade.toml` pass with its 36 replicas, which do not fit on one machine?

## 1. Where an order's time goes

25 Zen 5 machines with 120 processors ran 0e6e243c with [marks on the order path](../experiments/hops), for 9 processor-hours. The mix was that of `twice-the-peak.toml`, for 12 s at each rate. Nothing was shed, and neither run's answers were checked.

| p50 and p99, in ms | 40,000 a second | 300,000 | 450,000 |
|---|---|---|---|
| BBR, which is those machines' default. The host withheld half of the leader's processors | 15, 39 | 30, 72 | 24, 79 |
| CUBIC with no slow start after a pause, and a healthy leader | 10, 36 | 17, 57 | 24, 76 |

Two things differed, so this does not show what CUBIC gains. In the second run at 450,000, the six hops over the network took 15 of the median's 24 ms, and waiting for the core 3.3.
An order at p99 spent 56 of its 77 ms between the client and its desk, on links that carried 30,000 to 45,000 packets a second each way. A bare echo from the load's machines had a p99 of 7 to 57 ms meanwhile.
So the tail belongs to the clients' links, and the median to the bytes and packets on all links. A witness sent 170 to 260 MB a second, most of it for market data and drop copy.

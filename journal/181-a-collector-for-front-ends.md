# 181: A collector for front ends

**Problem.** Gateways had the replicas' serial collector, which suits the core. A flood of handshakes made them pause for a tenth of a second (130). A front end has no core, faces
strangers, and must not let them delay a trader by 100 ms.

**Method.** [experiments/front-end-jvm](../experiments/front-end-jvm) runs 8,000 sessions at 40,000 requests a second, with 300 logins a second, for 38 s, and reads the pauses of the two front
ends for orders from their logs. There was one run of each. The machine was overloaded by other work, and with TLS the load generator fell seconds behind, so most runs failed on late outcomes. We therefore judge by the pauses alone,
although starvation lengthens those too.

| Collector | Longest pause, ms | All pauses, ms | Processors | Largest process, MB |
|---|---|---|---|---|
| Serial, as for replicas | 143 | 718 | 1.64 | 216 |
| **ZGC** | 1.1 | 3 | 1.45 | 278 |
| Serial, with TLS | 184 | 41,027 | 2.11 | 1,393 |
| G1 with a goal of 5 ms, with TLS | 257 | 6,267 | 1.96 | 963 |
| **ZGC**, with TLS | 2.5 | 10 | 3.03 | 1,342 |

**Choice.** ZGC, with a soft limit of 1 GB. It is the only one whose pauses stayed far below the limit. Its cost in processor time could not be told from the noise. The runs with TLS did different amounts of work, and cannot be compared in that.

**Not settled.** The load generator gained from never compiling a branch as unreachable (185), and a front end meets new branches just when it is in trouble. With `-XX:PerMethodTrapLimit=0` and
`-XX:PerBytecodeTrapLimit=0` the worst wait after another front end was killed was 696 ms against 1,852, but that run had late outcomes elsewhere and the other had none. That is noise, so we left the options out. The experiment has the variant.

# 622: A failover under TLS

## Problem

`failover.toml` with TLS had 82,920 late outcomes, while the load's threads were 92% busy and the desks 82% ([533](533-where-tls-went.md)).

## More threads

Under TLS, front ends that share a machine now have three desks instead of two, and the load has sixteen threads instead of eight, with the same traffic.
Each row is one checked run on a 32-processor Zen 3 machine, beside a sampler that took about half a processor.

| Threads | Run | Result | The killed front end cost, ms | The host withheld, s |
|---|---|---|---|---|
| More desks | 35 s of that traffic, with only the last fault | **Failed**: 6,010 late outcomes | 3,616 | 64 |
| More desks, and more for the load | `failover.toml` | **Failed**: 48 late outcomes | 2,073 | 32 |

# 008: The baseline

The first commit that did the main job is `a7b3e0e`, tagged `baseline`: `./meridian demo` passed on it. Later versions are measured
against it.

**Figures.** `./meridian bench workloads/spot.toml`, three runs on a virtual AMD EPYC with 32 processors and nothing else to do. All
passed. The leader is killed inside the measured phase.

| p50, ms | p99, ms | p99.9, ms | Worst wait, ms |
|---|---|---|---|
| 3.60 | 43.0 | 183 | 228 |
| 3.57 | 66.6 | 212 | 261 |
| 3.34 | 31.0 | 176 | 215 |

Bare consensus, run after each at 300,000 a second, gave a p50 of 2.8 to 3.3 ms and a p99 of 5.8 to 6.9.

It has no figure at peak. On that kind of machine `00247e6`, a few minutes younger, had not finished `peak.toml`, `failover.toml` or
`divergence.toml` after 330 s. [006](006-one-machine-at-peak.md) goes on from there.

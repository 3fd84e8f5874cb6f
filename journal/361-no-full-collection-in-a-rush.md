# 361: No full collection in a rush

## The problem

In 20 s of the fall of `crash.toml`, replicas stopped four times, for 77 to 192 ms. A p99 of 25 ms over a fall of 30 s allows about 300 ms of stalls in all, catching up included.
The JVMs' logs of safepoints showed full collections. We guessed at the code cache, and then at the heap being resized. The replicas' own logs showed that `HeapKeeper` had asked for them.

It collects once the heap has grown by about 200 MB more than the state has ([027](027-where-the-memory-goes.md)). That was reasoned to happen every few hours. In a crash a risk replica got there every 10 to 20 s, and each collection freed 120 to 320 MB.
A profile of allocations at a twelfth of the size showed little garbage in a witness, so we take most of a witness's to be buffers outgrown in a backlog. That was not confirmed at full size.

## Options

| | |
|---|---|
| A collector that does not pause | It makes the core slower ([006](006-one-machine-at-peak.md)) |
| A larger allowance at all times | Every idle replica could keep that much garbage |
| Make no garbage | The right cure for each source, and the archive's batches got it. It cannot be promised of all future code |
| **Four times the allowance while the node applies over 100,000 records a second** | Chosen. The pause comes after the rush, when a sixth as many orders wait for it |

## What it gained

Shortened runs of `twice-the-peak.toml` had two full collections in the fall before, and none after. The venue was overloaded in both, so the gain in latency could not be seen.

Two things remain. A replica that has slowed to under 100,000 a second in an overload still collects. And young collections stop a risk replica for 10 to 25 ms, 155 times in one fall of 30 s on the two of them.

# A footprint that follows holdings, and the allowance for sweeps

Both are rules, so they changed after [the leaner core](280-a-leaner-core.md) had been compared with the earlier one.

## The footprint

The footprint counted every pair of an account and an asset or perpetual. A million accounts, 300 assets and 700 perpetuals came to 14 GB before any order, which no heap could admit. The directories that justified it are gone.

| Option | |
|---|---|
| Count the rows of balances | An empty one is not in a snapshot, so replicas would disagree |
| Add a column for the most balances | It would change the snapshot's form, for a small saving |
| **Remove empty balances, and count the others among the most holdings** | A holding must then pay for a row of each kind, so it counts 160 bytes and not 64 |

With a million accounts, 1,000 books and two million orders, `MemoryTest` now passes with an announced heap of 7.6 GB.

A fill cannot be refused, so resting spot orders can still bring one balance each beyond the room. That is at most a quarter of what those orders counted for. A spot order is taken to bring a new balance without a look at whether it does. So a venue that is out of memory refuses some spot buys that it could have held.

The prototype had pages of 64 prices. A trader who scatters orders would take 1 KB with each, so ours have 14, and the costliest order still fits its 650 bytes.

The price of the smaller index is that a visit to all holders of one book reads a bucket for each account, where it read four bytes. `Holders` overlaps those reads.

## Sweeps

A sweep of 1,000 orders among a million accounts took 1.23 to 1.95 µs a meeting, and now takes 0.81 to 1.16, in three rounds each after the first ([Sizes](../experiments/core-turns/lean/Sizes.java)). So eight meetings count 24 µs and not 32. The venue's allowance fills at a third more traffic than before, which is about 1.5 million requests a second in a crash.

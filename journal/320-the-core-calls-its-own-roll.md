# 320: The core calls its own roll

## The problem

`liquidations.toml` stopped the whole venue for 36 s, and [253](253-following-the-bottleneck.md) could only guess why. We ran it at 0cf14c33 with all its accounts and positions, a fifth of its rate and resting orders, and a tenth of its sessions, on six shared processors.
The worst wait was 50.9 s, and 18 requests a second were executed after the fall. Nearly all of a witness's deciding thread was in `AccountTable.rowsOfGroup` and what that calls. In a run of `twice-the-peak.toml`, roll calls took 38% of that thread.

Both guesses were right, and they fed each other:

1. A risk replica that had been behind for a second named every account twice a second, in random order, even while the other was current. Under overload every replica is behind.
2. A roll call deleverages against the largest holders. Listing those read a bucket of every account, for each of hundreds of sides, and again after each thousand that were taken.

## The roll call

| Option | |
|---|---|
| The core finds every endangered account itself, at each price | No proposal could be late. But the result must not depend on a snapshot, so the whole search, and the ranking of counterparties, would have to be state with bounded work for each record. Not built |
| Only ticks call the roll | Nothing would be left in the role. But a record may make only 1,000 executions, so ten ticks a second cannot deleverage one account against 60,000 in time |
| The replica names fewer accounts | One slow replica would still tax the venue, and it cannot name an account that it has not seen |
| **The core walks its own accounts, and a replica that is behind only gives it more records to do that in** | Chosen |

The core decides whether to call the roll, from the `RiskAlive` of all replicas, so a slow replica beside a prompt one costs nothing but its 250 small records a second. It begins after 1 s, where ticks had waited 6 s.
A round begins at most four times a second, and with two replicas behind it covers at most 700,000 accounts a second, in the order of their rows. `RollCall`, which shuffled and weighed the names, is gone.

Our first version asked for a roll call every 4 ms on any venue. In the simulation that filled a slow link, and the stream stopped reaching the replica (`RiskBehindTest`). A small venue now gets no more than it did.

## The largest holders

| Option | A fill pays | Asking pays |
|---|---|---|
| As before | Nothing | A visit to every account, for each thousand taken |
| A heap that is always kept | Two or three cache misses | Nothing |
| A hash table of sizes for each book | A batched miss | 1 to 2 ns for each holder, and a pause when it grows |
| **A bit for each account and perpetual, and a heap that is made on demand** | One word, when a position opens or closes | A visit to that book's holders, once for as long as it is being asked |

Only the last was built. It takes a slab for each perpetual, which the footprint already counted. The work still grows with one book's holders, though no longer with the accounts.

[million-accounts](../experiments/million-accounts) times nine ticks that each call 20,000 accounts, with no risk replica, after a gap that has bankrupted 100,000. These are processor times on a busy machine.

| | The first | The next eight | All nine |
|---|---|---|---|
| 0cf14c33 | 2,109 ms | 48 to 640 ms | 4,372 ms |
| With both changes, in three runs | 117 to 154 ms | 6 to 37 ms | 192 to 279 ms |

The first is the first liquidation in that process, so much of it is not yet compiled. The gain here is that of the holders alone, since ticks call as many accounts as they did.
The gain of the roll call's new pace was not measured by itself.

With these two and [321](321-risk-keeps-its-own-copy.md), the same scaled run of `liquidations.toml` had no violation, and its worst wait was 1.99 s. It shed 28%, since a full build ran on its processors.
A second run, at 400e5ce7, **failed**: 4,398 outcomes were late, the worst by 5.1 s, and 36% was shed. Each deciding thread ran for 0.12 of the time and waited for a processor for 0.8.
Its profile has no hot spot left. Roll calls were 13% of that thread, and the search for holders 9%, part of it within them. Neither run shows what the workload does on processors of its own.

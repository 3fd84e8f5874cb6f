# 1820: A withdrawal without a stop

## The problem

A withdrawal is paid only if the fund and the fees cover what all bankrupt accounts lack. [323](323-single-records-among-a-million-accounts.md) gave each account a limit on the drift, and let ticks examine those that were nearly due. In a real fall the ticks did not keep up, and no workload had withdrawals to show it.

`withdrawals.toml` now has 100 a second, and `bench --core-only --dearest` lists the longest records. In its first 30 s of the fall, with a million accounts and 500,000 positions, withdrawals took 1.4 ms on average, 65 of 2,896 took over 5 ms, and the longest took 99 ms. With the ticks, the cover was 17% of the deciding thread.

There were three causes. The drift has no direction and is shared by all books, so a fall of 2% made every leveraged account due, shorts and all. No estimate outlasted a drift of 25%, so all rich accounts fell due at once. And each order marks its account as changed.

## What was chosen

The answer stays exact, so no rule changes. But the question is only whether the cover reaches an amount, and bounds nearly always settle that.

| An account that is | Is kept | And costs |
|---|---|---|
| Rich: its cash is over twice what it has at stake | In a set, with a limit that allows for marks doubling | One look when it changes |
| Idle, or without orders | As *stakes*: a copy of each position with a share of its equity, in a list for its book and side | Nothing, until the mark passes a stake's price. A list is then added up without a visit to any account |
| Trading | With a limit on the drift, as before, but from an estimate of its profit | One look when it changes, and a visit to its positions when the limit is passed |

Negative stakes add up to an upper bound. For an account with one position that is exact. For one with several, the bounds part when a stake changes sign, and such accounts are visited only while the amount lies between the bounds.
Changed accounts are examined whenever there are 2,048, so a withdrawal finds no more than that.

## The result

These are the deciding thread's times on a shared Zen 5 machine, with `DearestRecords` after a replica's warm-up. The builds are cd526fe3f with and without the mends of 1820, [1821](1821-the-largest-holders-by-blocks.md) and [1822](1822-fresh-pages.md). They ran side by side, three times, and ended on the same chain.
They were not timed on a machine that ran nothing else, nor in a cluster of that size.

| `withdrawals.toml`, 30 s of the fall | Before | After |
|---|---|---|
| Longest withdrawal, ms | 58.9; 69.9; 87.6 | 1.9; 2.1; 1.6 |
| Mean withdrawal, ms | 1.05; 1.29; 1.28 | 0.23; 0.28; 0.24 |
| Longest tick, ms | 5.5; 5.8; 5.6 | 1.9; 2.4; 2.0 |
| Records over 5 ms | 41; 64; 62 | 0; 1; 0 |
| Longest record, ms | As the withdrawal | 5.0; 5.6; 4.2 |
| All records, s | 20.8; 25.8; 25.8 | 19.7; 23.6; 22.4 |

**So the mark of 5 ms is met in two runs of three, and barely.** The longest record is now always a large maker's login, which cancels up to 10,000 orders.
On 15 s of `target.toml`'s fall, which has no withdrawals, all records took 1.02, 0.94 and 0.94 times as long as before. That is within this machine's noise.

## What was tried

The share is the cover's part of the deciding thread, from a profile of that tape on a shared Zen 5 machine. Each is one run.

| Step | Share |
|---|---|
| Before | 17%, by the records' times |
| Stakes for every small account that is not rich, dealt again at each change | About 12%, by the records' times. Leveraged traders have dozens of rows, and cost 2 µs at each order |
| An estimate of profit beside that of the requirement, so that they need no visit | 8.9% |
| No stakes for an account that keeps changing; a highest price for each list | 7.9% |
| Gaps in a list's pages, in place of moving its last stake | 7.2% |
| Full groups at each step of reading ahead | 7.3%: no gain, but less code in `Cover` |
| 768 changed accounts in place of 2,048 | 7.4%: no gain |

The old estimate could not serve for traders, because it is of equity less *initial* margin, and a leveraged account has none to spare. We had guessed that changed accounts would cost 1%. A third of the 7% is waiting for their rows.

These were dropped on paper:

| Option | Why not |
|---|---|
| Bound unexamined accounts by their size times the drift | In the benchmark the reserves are far under a thousandth of the positions, so it would settle nothing |
| A heap of bankruptcy prices for each book | It wakes each bankrupt account at each price, so a gap still stops the venue |
| Trust the invariant that no order bankrupts a healthy account | One exception in any version of the rules would split the replicas |
| Refuse withdrawals until ticks have found the sum | It stops them for the whole crash, and changes a rule |

## A venue that pays nothing out

The old ticks took about 3% of the fall whether anybody withdrew or not, and keeping up takes 7%. So if nobody has asked for an hour, ticks leave the cover alone while there are over 25,000 records between them. The cover is then 0.5% of `target.toml`'s fall, most of it the estimate of profit.
The first withdrawal in such a rush pays for all that has changed, as any did before. **A venue whose customers withdraw pays the 7%, which `target.toml` does not show.**

# 122: Every request is paid for, and a mass cancel visits only what it cancels

**Problem.** One trader's 84 KB of mass cancels occupied every replica for 21.6 s. Cancels were never limited, and each mass cancel read its account's whole
index, which [044](044-cursors-and-an-index-for-each-account.md) had chosen for speed. Junk, late orders and a blocked account's requests were free too.

**Charging.** Everything now costs allowance by its length, except a cancel that cancels something, whose order has already paid. What the gateway does about
requests that the core refuses is in [126](126-paying-for-junk.md).

**Finding the orders.** Times are for the core's benchmark, `peak`, as a share of the time that `57e8122` takes in the same sitting. They include the new margin rules.

| Option | Time | Verdict |
|---|---|---|
| Keep the scan, and charge for it (reasoned) | | A useful cancel cannot be refused, so one order on each of 1,000 books buys 1,000 scans at once |
| A ring for each session and book, found through the account's index by its oldest order | 1.35 to 1.44 | A new order touches the oldest and the newest, and both are cold |
| **The same, found by its newest order, with no link back from the oldest** | 1.31 | Chosen |
| Rings only for accounts with several hundred orders, and the scan for the rest (reasoned) | about 1.2 | Two mechanisms for a tenth at best. Left for the staged core, which changes who owns these indexes |

In a profile of the chosen build about half of the added time is the rings and reading ahead for them. Holds on perpetuals, and margin that is visited
more often because it counts more, are most of the rest.

A mass cancel of nothing by an account with a million orders now takes 0.3 to 4 µs on a busy machine, and 10,000 cancels take 4 to 5 ms.

**Large cancels.** A million orders take most of a second to cancel, however they are found. So a record cancels 10,000, and ticks do the rest at 100,000 a second.
We considered making the remainder unable to trade at once, by a mark on the session. The book would then show orders that nobody could hit, and would have to ask the
account before each fill. Instead `MassCancelled` says that it is unfinished, and an order is live until its own `OrderCancelled`. We overlooked that each further mass cancel was useful too,
so that a hundred at once did the whole million, and held others up for 831 ms ([132](132-an-attack-on-the-ports-and-through-a-session.md)). A session now waits for its unfinished job.

**A full venue.** Limits for each account that add up to the venue's memory would allow 33 orders each for 60,000 accounts, which is useless to a market maker. So accounts'
limits may add up to more, the venue has one capacity that is sized to its heap ([125](125-a-heap-for-the-capacity.md)), and its last quarter is kept for accounts with fewer than 100 orders.

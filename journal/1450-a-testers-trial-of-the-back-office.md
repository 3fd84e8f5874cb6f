# 1450: A tester's trial of the back office

**Question.** Do the back office, corrections, the backstop, the packed history and `recover` keep their promises for somebody who has only the manual?

A tester, which was a model and had written none of the code, tried them for about 90 minutes. It used local clusters of real processes, on a machine that other work overloaded, so nothing here says anything about lateness.
It began at 111e1db04, and went on with the builds that followed, up to 3bb2d2000. Its scripts are not in the repository.

## What it found

| Bug | Showed on | State |
|---|---|---|
| [TS1](bugs/TS1-a-refused-hold-was-carried-out-later.md): a refused hold was carried out later | 111e1db04 | Gone at 34ef0b55f |
| [TS2](bugs/TS2-up-sent-made-up-prices-to-a-real-venue.md): `up` sent made-up prices to a real venue | 111e1db04 | Gone at 34ef0b55f |
| [TS3](bugs/TS3-a-repeated-sign-up-revived-a-revoked-key.md): a repeated sign-up revived a revoked key | 111e1db04 | Gone at 34ef0b55f |
| [TS4](bugs/TS4-a-paid-withdrawal-was-cancelled-after-a-loss.md): a paid withdrawal was cancelled after a loss | 111e1db04 | Gone at 34ef0b55f |
| [TS5](bugs/TS5-a-reversal-was-not-shown-after-a-loss.md): a reversal was not shown after a loss | 111e1db04 | Gone at 34ef0b55f |
| TS6: `reference` succeeded for a hold that TS1's fix had closed | 6a59cdfa4 | Gone at 34ef0b55f. The key stays closed, as is meant |
| [TS7](bugs/TS7-a-bust-shows-a-balance-that-never-was.md): a bust showed a balance that never was | 0fd7971a0 | Gone at 3bb2d2000 |
| [TS8](bugs/TS8-a-feed-reports-every-rejected-price.md): `price-feed` reports every rejected price | Two loads' logs | Open |

Each but TS8 has a script, which failed in one run and passed in one with the trigger left out.

## What held

**A mixed load.** Twelve customers traded by two web servers, with leverage, isolation and stops. Three clerks booked deposits, holds, reversals and busts by two servers of the back office, and prices swung by 8%.
Eight runs took 24 minutes in all, with 110,000 orders and 107 faults. Those killed leaders, other nodes, servers, PostgreSQL or all nodes at once, paused nodes, and restored an older dump of the history. One run used SQLite. The last was at e3406b186.

After each run, the stream of events was held against every acknowledged change, the balances and positions, the web's paged reads and the private streams. Nothing differed, no rejected order existed, and `reconcile`, `mend-history` and `hashes` agreed.
These runs had few liquidations. In the second, TS2 mixed simulated prices into the real ones.

| Scene | Result |
|---|---|
| A gap under 600 or 1,000 leveraged accounts, with a risk replica killed or paused, or the leader killed | In six waves no account stayed below its margin, no isolated one lost more than that, and every trade was published. A wave took under 0.4 s, so a fault may have come after its end |
| The same with a backstop that was too small, and no bids | 201 of 1,200 accounts stayed below maintenance, and above half of it. The rules have such accounts wait, but that the backstop was full was inferred and not checked |
| From 0.5.0 to 111e1db04, version 6, back to 0.5.0, and up until version 6 was final, on PostgreSQL | The back office and a web server of 0.5.0 gave right answers or clear refusals at each step |
| `recover` after two lost disks, and after a lost site and arbiter | Every acknowledged deposit stood |
| `recover` after two lost disks and a dead relay | It named one lost record. The replicas were then down, which the runbook expects, and the scene ended without starting them |
| Copied WebSocket `auth`s at two servers | They were refused, except while both front ends were paused. No honest one was refused, nor stock ccxt |
| 60,000 deposits from CSV under TLS, loaded three times | Each was booked once, in order. A leader was killed, perhaps after the load had ended |
| Busts and reversals by FIX and drop copy, a renewed certificate, `--proxy`, and staff's changed passwords | As documented |

## Leads

These were seen:

- After a promotion, a withdrawal can be held at once, before anybody has rebooked the lost ones. Only a restore or an override waits for `confirm-access`.
- `GET /v1/events` answers 200 while the history node is dead, and does not say how old its page is.
- `HEAD` and `OPTIONS` on `/health` get 404, and some balancers ask that way.

These come only from reading:

- A deposit with `"account": 0`, which many languages send for a field that was never set, goes to the fee balance and cannot be reversed.
- A reversal does not count money that waits in a held withdrawal. The venue then bears the loss, and a later cancel returns the money to the customer.
- Two simultaneous `trading-stop`s may both leave their stop-loss. Two tries left one.

These were not tried: `prices.mjs`, Freqtrade and Hummingbot themselves, the way back to cluster version 3, a month's end or `rewind-history` in the packed layout, tags near their limit, and partitions. TS7's fix, which reorders the ledger, was not run under the load.

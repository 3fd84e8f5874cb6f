# 442: Pages of an account's history

## Problem

The web API needs an account's ended orders with their totals, and its ledger with running balances. The history had only events, and its writer already took 235 s of the 300 allowed for `crash.toml`.

## What is stored

| Option | Result |
|---|---|
| A table of orders, updated by each event | An update for each fill, and a rewind could no longer just delete rows. Not built |
| Indexes of acceptances by time, and of fills by order | Two more entries for most rows. Not built |
| One partial index of cancels by time | Chosen. An order's last fill is already in the fills' key, so ended orders go by the time of their end |

With it, `experiments/history-work-off/run` took 239 s for the 33.7 million rows, of which the database's process worked 191 s. That is one run on a very busy machine.

An order's fills are found among its account's between its start and its end. The ledger's balances are worked out backwards from the core's, and the cursor carries them to the next page.

## What went wrong

The first statements had `order by ... limit`, and were quick for ordinary accounts. The busiest took 84 ms with only 23,000 fills, which was suspicious, so it was given 964,000 (`experiments/account-pages`). These are its times in ms for a page of 50, in the second round.

| | Ended orders | Those of one book | Ledger |
|---|---|---|---|
| One statement | 4,512 | 4,174 | 1,274 |
| Periods with a bounded number of rows, and no bitmap scans | 3 | 37 | 3 |
| The same after `analyze` | 10 | 43, but 2,507 in the first round | 2 |
| No sequential scans either, on a busier machine | 13 | 43, and 84 in the first round | 3 |

PostgreSQL sorted all of the account's rows, because it expected one row, and because it cannot merge the ledger's twelve branches in order. Other accounts took 1 to 20 ms throughout.

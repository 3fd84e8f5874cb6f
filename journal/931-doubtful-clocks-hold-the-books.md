# 931: Doubtful clocks hold the books

## The problem

After a restart of all sequencers with one clock wrong and one missing, nobody knows how long the venue was down. Version 5 then ran out every cancel timer, and cancelled an order that might have expired when it would trade ([KC1](bugs/KC1-one-wild-clock-expired-orders.md)).
That page proved that one wrong clock must change some outcome. It listed refusing new orders, and dismissed that. But the promises allow a rejection, and do not allow an early cancel.

## The options

| Option | Verdict |
|---|---|
| Hold only books that have an order in doubt | The set changes as time runs on, and timers belong to sessions and not to books. Funding would still go by a doubtful time |
| Have the sequencers stamp nothing until the clocks agree | Nobody could cancel, and orders would wait instead of being rejected |
| Reject orders, and leave the books' status alone | Subscribers would see open books that refuse everything. Stops, liquidations and auctions would each need a check of their own |
| **Put open books into cancel-only, and open them at the first tick that the clocks have set** | Chosen. Everything already respects that status, and the order path gains no check |

## What was decided on the way

- An auction goes on collecting orders, and its end is put off, as for a stale index. To close it would lose its length, and leave a crossed book that only an operator can open.
- An operator cannot open a held book. The first design allowed that, and then needed the old rules for timers and expiries as well. Instead `accept-time` now also ends the doubt when the clocks are behind venue time, which it used to refuse.
- Any status that an operator sets meanwhile stands, even CancelOnly. So does that of a later loss or promotion.

## The cost

With one clock wrong and one sequencer down, nothing trades and nobody is liquidated until either is mended. After an outage of over a day, the same holds until `accept-time`.

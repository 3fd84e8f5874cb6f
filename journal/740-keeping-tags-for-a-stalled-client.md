# 740: Keeping tags for a client that has stalled

A tag was forgotten two minutes after its order had ended, so a resend after a longer stall made a second order ([RC7](bugs/RC7-a-resend-after-two-minutes-filled-again.md)). The options were weighed by reasoning, and only the last was built.

| Option | |
|---|---|
| Keep every tag | 160 bytes each, which is 138 GB a day at 10,000 orders a second |
| Keep them for longer | It only moves the limit, and lowers the rate that a heap sustains in proportion |
| Ask the SQL history | It is optional and lags, and FIX and the binary protocol do not reach it |
| Refuse what can no longer be judged | A resend is signed afresh, so nothing tells it from a new order |
| Keep each account's last tags | A busy session would push out those of a stalled one |
| **Keep each session's last tags** | Chosen. A client that has stalled has sent nothing since, so its unanswered orders are its last |

A session keeps up to 4,096, which is as many requests as a FIX connection can have unanswered. The venue has `room / 4096` places for all of them, or 419,000 with the default heap.
When those are full, the session with most loses its oldest. A fixed share would have needed the number of sessions in advance, and evicting the venue's oldest would have hit exactly the clients that stall.

Kept tags count neither in the footprint nor among the places for new tags. If they did, a venue that became crowded while all its rows were kept could take no tagged order again.

They need no new column. A kept tag is one with a place in the queue and no time at which it is due, and the lists by session are rebuilt from a snapshot's order. Version 4 would not know what to do with them, so they wait until version 5 is final.

## What remains

- Programs that share one session or key share its 4,096. If 60,000 sessions all use tags on the default heap, each is sure of only six.
- An engine that numbers its ClOrdIDs from 1 each day now has them refused as duplicates. We could have let a FIX order without PossDupFlag or PossResend take a kept tag over. But an application that sends an order again often sets neither, and a refusal is seen at once, whereas a second fill costs money.

# Protection, timers and expiry: void at once, cancelled at a pace

**Problem.** Each of the three can end any number of orders at one instant, none of which may trade afterwards, while one record's work must stay bounded.

**Choice.** An order is *void* by a test that meetings, walks, releases and replaces all make, as they already did for a lapsed one. Ticks then take void orders off the books. So nothing depends on how soon that is.
While no timer has run out, the test costs a plain order three branches.

| The draft had | Why it went |
|---|---|
| Follow-up work on each book, driven by `Proceed` | A timer and a protection belong to no book, and nobody waits for a void order. One sorted list for the venue is simpler |
| A queued mass cancel for each timer, 1,000 to a tick | Each could cancel 10,000 orders, so a tick had no useful bound. All timers run out together after an outage |
| A trip in the middle of an order's meetings | A fill-or-kill's walk would have had to simulate it. Writing the reference model also showed that a dust quote could then shield a large one, which steered funding at no risk. A trip now waits for the order's last meeting |
| Protection for a session | A firm that spreads its books over sessions has one risk |
| A time in force for expiry | Post-only orders and stops needed the field anyway |

A rollback cancels all the orders of a session whose timer is on. Dropping the timer in silence would have left them unguarded.

## The ticks

[VoidTicks](../experiments/quotes) timed one thread that decides, checks every seal and publishes, with 500,000 orders on 500 books, on a busy machine with Java 25. These are processor times in ms. The two builds took turns, three times each.

| All at once | Ticks | Mean | Longest |
|---|---|---|---|
| Expiry, one order after another | 100 | 24.0 to 24.9 | 34 to 39 |
| Expiry, reading 64 ahead (chosen) | 100 | 13.6 to 15.7 | 19 to 26 |
| Timers of 100,000 accounts | 300 | 2.8 to 4.6 | 5 to 10 |
| Timers of 1,000 accounts with 60 sessions each | 220 | 16.7 to 22.2 | 34 to 44 |

The last is slow because an account with under 512 orders is searched whole for each session, as in a mass cancel. Placing an order with a random expiry took 3.5 to 5.3 µs, against 1.5 to 2.3 for a plain one.

## A bug

The check for a timer that had run out returned before the sender's account had been picked up. Its cancels were then looked up in the account of the request before, so they failed, and a `CancelAccountOrder` could cancel that other account's order.
My scenario passed because both of its requests came from one trader. The model found it within minutes, and it was never released. `TimeLimitsTest` now has the case, and fails with the fix taken out.

Adding the ring of quotes also showed that an account's ring of reduce-only orders could share its 25-bit key with a session's ring on the same book. That would have fenced one replica, since each has its own salt. The kind of ring is now part of the key. No test provokes it.

# Restarts cannot grow the state without bound

**Problem.** [560](560-web-ids-name-their-timeline.md) notes each trader's last request when a timeline ends, which is at each cold start of the sequencers. The notes were kept for good and not counted, so 120,000 busy sessions
took 3.8 MB at each restart that no rule and no gauge knew of. A restart of a front end or a replica adds none.

| Option | Verdict |
|---|---|
| Keep a few for each session, as for the ends of streams | After a few restarts, an open order or an old fill would change its ID in the web API, on a venue with plenty of memory |
| Count them in the footprint, and no more | A timeline cannot be refused, so they would use up the room for withdrawals, and then go past it |
| Refuse a session's first request in a timeline when there is no room | A rejection takes an ID too, and a trader must be able to cancel |
| Count them, and past 31/32 of the room let a note replace the session's last | Built first. A review found that it could rename an open order, whose cancel was then told that it does not exist |
| **The same, but replace only a note that names no open order** | Chosen |

Traders can take the footprint only to 15/16, so they cannot make the venue forget. With the default heap, the thirty-second between holds 27 restarts of 60,000 busy sessions on a venue that is already full, and `status` warns long before that.
A replaced note gives the orders of one timeline the name of a later one, in which those numbers were never used. So a finished order's ID can then change, but it still never names two orders.
Past the limit, a session gains a note only if each one that it has names an open order, so its limit of open orders bounds those. Such a restart visits every open order once.

`DifferentialTest` had seen the footprint only through rejections, to within an order's 650 bytes. It now also compares the two figures at each audit.

## The other tables of version 4

None of them can grow without bound.

| Tables | Bound |
|---|---|
| Stops, pairs, tags, expiries, timers and protections, with their indexes | They are counted, and refused when there is no room |
| Nonces | A queue of one for each 8,192 bytes of room |
| The latest tag of a renamed order | At most one row of 32 bytes for each tag, which goes with that tag |
| Auctions, stop queues, fee tiers | One row for each book or tier |
| Newest request ends, FIX origins, nonce horizons, and the clearing rows of traders who speak FIX | One row each for a session ID, and about 240 bytes together. They are not counted |
| Sub-accounts | 32 bytes for an account ID. They are not counted |

The last two lines could come to 270 MB, if a million sessions all used both FIX and the web API. Counting them by ID would take that room from every venue that finalises version 4, whatever it uses, so we did not.

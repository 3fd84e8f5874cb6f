# 510: Tags are kept for two minutes

## The problem

One web server takes 10,000 orders a second, and each has a [tag](421-where-tags-live.md). We had calculated that those fill the default heap from 8,900 a second.

They do not: the footprint holds, and no heap overflows. What `TagRateTest` found is that one account gets `VenueFull` at that rate, since it may have 2.0 million tags, which five minutes make 6,700 a second.
Those take 320 MB of a footprint that never falls, so by the same arithmetic the venue could then never reach its default capacity of 2 million open orders.

## Options

Only the last was built.

| | |
|---|---|
| Half of the room for tags | Three million take 480 MB, and the default capacity leaves them about 300 |
| A default heap of 8 GB | Every replica would scrub, sort and save three million rows, for a time that nothing needs |
| Smaller rows | They would have to fit one cache line. The text alone takes half of that, and a repeat must name the order and say how it ended |
| Forget a busy account's tags sooner | A client could not know how long its own are safe |
| **Two minutes** | Chosen. A signed web request is good for at most 62.5 s, and a failover takes 2. Outages do not count. The rest is slack for clocks |

## What it costs

A FIX order with PossResend is refused once its TransactTime is a minute old, where that was four. A program that comes back after more than two minutes must ask the history what became of its order.

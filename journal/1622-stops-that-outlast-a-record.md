# 1622: Stops that outlast a record

**Problem.** A released stop had one record of 1,000 meetings, so dead bids could use it up ([MN1](bugs/MN1-a-stop-loss-was-used-up-on-dead-bids.md)).
And a queue keeps one extreme for orders of every age, so while it was being released, new stops fired on old prices
([MN2](bugs/MN2-an-attached-stop-fired-on-an-earlier-price.md)) and trailing ones missed new prices ([MN9](bugs/MN9-a-trailing-stop-missed-its-best-mark.md)).

All options were reasoned, not measured.

| For a stop that runs out of meetings | What it costs |
|---|---|
| No limit on its meetings | One record can take as long as the book is deep |
| Release it again as a new stop | Clients get a second `OrderTriggered` for one order |
| **It waits again, unfinished, and goes on silently** | The stops behind it wait for its turns |

| For prices from before a stop was live | What it costs |
|---|---|
| An extreme for each generation of stops | Any number of extremes for a queue, in the state and in snapshots |
| A second queue for newcomers | The same trouble one wick later |
| **Move the triggered stops out of the queue, and begin its extreme afresh** | That record visits each triggered stop, though each only once |

Both choices use one new state, the [fixed order](../docs/rules/stops.md#fixed-orders). Version 6 cannot express it, so a rollback is refused until those
have been released. The time of a record that fixes very many stops has not been measured.

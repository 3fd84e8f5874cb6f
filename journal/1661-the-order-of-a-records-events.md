# 1661: The order of a record's events

One record can give an order several events, and the history did not say in which order ([WE1](bugs/WE1-a-filled-stop-loss-stayed-open-in-the-history.md), [WE4](bugs/WE4-the-packed-layout-shuffled-an-orders-changes.md)). The options were weighed by reading, and only the last was built.

| Option | Verdict |
|---|---|
| Put `Triggered` before `Replaced` | It mends WE1 and not WE4 |
| Store each event's place in its record | A pack's seven fields are fixed by released SQL, so it needs a third layout that waits for version 7 to be final. Rows older than the retention period could never be given a place |
| **Derive the order from the rows** | Chosen. It is right for every row ever written, in both layouts and after pruning, mending or a rewind |

The derivation rests on the rules. A record has at most one request, so an order is accepted or amended by its owner at most once, and first. Only a waiting order's amendment has a trigger. It is released at most once, and only a released or plain order is reduced by the venue, each time to a smaller total. A cancel is last.
A later rule that let the venue raise an order, or change its price without lowering its quantity, would need the stored place after all.

# P25: A risk replica was ready only 33 s after every node had been killed

Status: open.

Found by: the tester who runs the outsider, in [run 157](../201-margin-feeds-and-foreign-disks.md#every-run) of `outages`.

## How it showed

After every node had been killed at 20,000 requests a second, on full processors, one risk replica began to follow the stream 14 s after its start. The other did so 11 s sooner, from the same snapshot.
The relays of its machine had been ready for about as long, and its log says nothing in between. No order was late.

## Cause

Not known.

## Still open

Once, after every node had been killed, a risk replica took 33 s to be ready, where 30 are promised; nothing was lost. The cause is not known, so no test shows it yet (the outsider's `everything-killed` is the scene).

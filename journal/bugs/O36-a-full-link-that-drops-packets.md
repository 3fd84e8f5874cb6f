# O36: A full link to the clients that drops packets makes outcomes late

Status: open.

Found by: shaping a benchmark's traffic with `tc`, as [journal 291](../291-storms-of-connections.md) describes.

## How it showed

At about one and a half times what the link carried, 21,000 outcomes took over 2 s, and one took 32 s. None was wrong or lost.

## Cause

Probably this. The link's queue is shorter than a client's window, so a session whose packets get through sees no reason to send less. One whose packets are lost waits for TCP, whose rests double.
Thousands of connections with a packet each in flight are below what TCP's own control can slow down.

## Still open

A queue that never drops shortens the longest wait from 15 s to 5 s, and shorter timeouts in TCP gain nothing ([344](../344-twice-the-capacity-on-real-processes.md)).
A desk would have to see the queue, perhaps in a sample of its sockets' round trips, and then admit less. Clients that delay their acknowledgements must not be able to make it do so. `StormTest.soDoesOneThatDropsPackets` is expected to fail.

We tried a window of 10 ms after any outcome that took as long as a retransmission (`loss.patch` in [experiments/swamped](../../experiments/swamped)). That test's worst wait stayed at 3.9 s, since the first packets are lost before anybody can know.
An election at four fifths of capacity then had 13,785 orders refused instead of none.

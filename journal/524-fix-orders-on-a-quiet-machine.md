# 524: FIX orders on a quiet machine

## Problem

[482](482-figures-of-0-4-0-on-one-machine.md) left three doubts: a step of 50,000 requests a second had printed nothing, the first seconds were slow, and no real engine had seen a shed order.

## Found

- **The step did not hang when it was run again.** That run was cut off at 110 s, and the script prints only at the end of a step. In one run on 32 quiet processors every request was answered up to 250,000 a second, the last within 1.7 s. [fix.md](../docs/fix.md#speed) has the figures.
  A longer flood would break the 2 s, since a connection is read at about 50,000 requests a second. At 150,000 for 4 s on seven busy processors, waits reached 4.4 and 4.7 s. We kept the limit, because traders and firms share one thread.
- **Only the first second is slow** on the quiet machine: its longest wait was 103 ms, and the next seconds' 6 to 30. On the busy one they were 2.2 and 3.2 s, and the compilers took 8 of 13 s of processor time.
  The front end's own thread took 0.3 s, so a rehearsal there alone would gain little. One in the replicas would compile FIX's branches into every venue's core. Neither was built.
- **QuickFIX/J takes the report of a shed order.** `FixOrdersTest.anEngineIsToldOfEachOrderThatIsShed` pauses the sequencers under a burst and then a trickle of orders.
  Its first form sent only the burst, and once shed nothing in the whole build. A desk sheds only orders that are 1 to 1.5 s old, so a slow election probably let them all expire instead.

## The test of a shed order

It failed twice in the whole build, because nothing was shed, and passed when it ran alone. One engine can have about 2,700 orders at a desk, and after earlier outages a desk's window held them all.
The test now restarts the desks before each of up to five outages. Five outages in a row without that shed 73, 34, 0, 0 and 0 orders, so its margin is small. [621](621-a-window-after-an-outage.md) says why the window stayed so wide.

It is now `FixSheddingTest`, in simulated time, since on a real clock no pacing can be sure to hit half a second. QuickFIX/J runs on the simulator's network and clock, against the real front ends and replicas.
Seven seeds each shed 298 to 328 orders in one outage. The engines must now also be told of exactly as many as the desks have counted.

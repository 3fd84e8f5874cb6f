# 1481: More tests that failed by chance

This follows [journal 1340](1340-tests-that-failed-by-chance.md). The modules with real clusters ran at load averages of 250 to 540 on 32 processors, and each failure was traced.

| Test | Seen | Cause | Mend |
|---|---|---|---|
| `RejoinTest`, two scenes of an override | By reading | The last override may come after the others have elected a leader, which vouches for that member | The overrides that make a majority must be taken. The last may be refused only as not needed, and there must then be a leader |
| `SlowDiskTest.aFollowerWhoseDiskIsStuckIsNotReady` | By reading | A starved member gets 25 ticks at once, and rightly does not blame its disk for the time in which it stood still | It counts 25 ticks that arrive apart, and now checks the reason too |
| `CatchingUpTest.subscribersThatFallFarBehind…` | Once more, with packets dropped | Its venue time was real, and its steps were not. [BG1](bugs/BG1-a-thread-that-caught-up-dropped-wanted-runs.md) is the product's part | See below. It also checks that nobody was disconnected |
| `DurabilityTest` | Once | Its venue had no leader after 120 s. The tracer had priority within a session that had the share of any other test. That is the likely cause, and is not proved | The traced venue has a session of its own, with more weight |
| `ReleasedDataTest` | Once | A peer took too long to send a snapshot, and the test took the event `snapshot_unusable` for a bad file | That one cause is allowed, if the node then loads the same snapshot |

## A simulated clock over real sockets

About 370 tests of the feeds step a simulated clock, and real time reached them in two ways.

- Venue time was the real clock's in all but a few. It now follows the steps from a fixed date, except beside the stock FIX engines, which have clocks of their own.
- TCP's timers are real, and a step can take microseconds. `BytesInTransit` now stops the clock while a reader has been sent bytes and has nothing to read.

The second is a precaution. In one run of those tests it waited once, for 2 ms. With one large packet in 200 dropped, it waited 231 times for 150 to 450 ms in two classes, and all their tests passed.
Without it, the only one of them that failed under that loss was the scene of `CatchingUpTest` above, which then still had real venue time.

## Left as it is

`ShortOfDiskTest.noHistoryGoesBeforeThePeriodIsOver…` allows 45 simulated seconds. It has one seed and no real clock, so it cannot fail by chance, though a change to the product draws it anew.
Its seed takes 36.9 s, and sixteen seeds took 32.5 to 39.3.

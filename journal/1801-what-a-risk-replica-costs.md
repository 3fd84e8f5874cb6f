# 1801: What a risk replica's deciding thread costs beyond a witness's

## The problem

Admission waits for the faster risk replica, so its deciding thread should be no dearer than a witness's. A tape had put it at 1.12 times.

## Where that goes

These are profiles of seconds 7 to 15 of the target's fall, on two risk replicas that had machines of their own.

| | Share of the thread, % |
|---|---|
| Reading changed accounts between records | 3.3 and 3.4 |
| Looks, which mostly count the orders near each mark | 1.4 and 1.4 |
| The lines for deleveraging, which witnesses keep too | 1.6 and 2.4 |

So it is about 1.05 times a witness's. On the tape, about 3 points more are the rig's own hand-over to its second thread.

## What we tried

The variants took turns of 100 ms of venue time on a busy Zen 5 machine, where two copies of one build differ by up to 2%. [late-risk](../experiments/late-risk) has the patches.

| Change | Time for a record | Kept |
|---|---|---|
| None, against a witness | 1.048 and 1.030 | |
| Changes are read after every record, while their rows are in the nearest cache | 1.062, beside the 1.048 | No |
| Each change is told in one call, without the branches that go either way | 1.044, beside the 1.030 | No |
| Each line for deleveraging has a tree of its own, so no search passes the names of dead lines | Liquidations took 1,059 and 1,056 ms against 1,120 and 1,070. With thin books they took 922 and 905 against 917 and 912 | No |

**Nothing gained, so a risk replica is still 4 to 5% dearer.** That is about 50 ns a record, and the profile has it in loading rows that have only just left the nearest cache.
What is left is to tell risk less often of accounts that are far from any line. That could save two of the five points at best, and would make the copy inexact for the very makers whom rankings name.

We did not time sorting a line only when it is asked for. It helped with the lines of ignored proposals, and [those are gone](1800-one-risk-replica-leads.md).

While every replica is over a second behind, the roll call takes 8% of each deciding thread, and 6 points of that go on examining accounts. It could be called by the leader alone, which would halve that. We left it, because each round would take twice as long just when nothing else liquidates in time.

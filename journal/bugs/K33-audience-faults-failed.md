# K33: `audience-faults.toml` failed, with the subscribers of a lost front end 3.3 to 12.7 s behind

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

5,050 subscribers moved when a front end was paused, and again when one was killed.

## Cause

Those of [F11](F11-a-mass-move-was-late.md) and [F14](F14-a-move-waited-for-history.md), and three more.

1. A thread took about 30 logins and served 48 connections in a cycle, however few cycles it made.
2. A stall of a subscriber's own thread began its patience afresh, and dismissed its scouts. Dialling for thousands of subscribers is such a stall, so in one run only 30 left a frozen front end.
3. A silent front end was left only after 2.5 s for one that said `unavailable`. A front end says that when its pings are late, as they can be while it takes in a crowd.

## Fix

Theirs. Besides, a thread whose cycles are long has up to 32 turns in each. With eight, one that made ten cycles a second took only 4,000 logins a second, and `StrangersTest.andFromOneThatMakesTen` failed. A stall counts for 150 ms of silence, as it does for traders. A front end that has been silent for 1,050 ms is left for any that answers.

## Test

The tests of F11 and F14, and `StrangersTest.aCrowdHasItsBooksInTimeFromABusyThread`, which was expected to fail. The feeds' `MovingTest` has a case for each of the other two causes, and both failed before.

Every run of the workload was on six processors that were shared with other work. Three before these fixes failed, with worst lags of 2.1 to 2.9 s. Each of the four since then followed a change:

| With | Load average | Result |
|---|---|---|
| More turns for connections | 170 | Failed, 4.9 s |
| And the second cause mended | 174 | Failed, 2.3 s |
| And more turns for logins | 93 | Failed, 2.8 s |
| And the third cause mended | 99 | Passed |

A review ran it once more, with no further change to the feeds, at a load average of 108. It failed, with a worst lag of 2.5 s just after a front end was killed.

At e0f8ffac it ran once on 32 processors with nothing else to do, and passed.

## Cost

Live feeds can wait behind 32 turns of other subscribers, where it was one, while a thread is busy. A subscriber may leave a frozen front end for one that has nothing to give either.

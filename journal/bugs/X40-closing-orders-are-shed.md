# X40: Closing orders are shed beyond capacity

Status: partly fixed.

Found by: the work that [journal 680](../680-the-target-on-the-release.md) describes.

## How it showed

At one and a half times its capacity, the venue shed 144 closing orders, and outcomes took up to 2.7 s.

## Cause

The benchmark counts a close as shed in three cases, and that run kept no record of which they were. Each shows in `SheddingTest`.

1. The library refused a close once its window was full and the session had 16 others unanswered. A trader with 200 positions could close only 16 of them.
2. A desk shed all but the first 16 of a session's waiting closes.
3. A close waits behind its own session's earlier requests, and its deadline can pass meanwhile.

## Fix

A desk never sheds a close. It costs a record either way.

Beyond its 16 closes, the library now always sends the first on each instrument (`Closes`), so a trader can leave every position.
A desk counts in the same way, so that it does not punish a session for closing many positions.

A busy session's room is now a quarter of the most other requests that it has had unanswered since it last had no close, if that is over 16. Its closes wait behind those, so it needs more.

The room is not unlimited, because a fall in which everybody only closes would then have no window at all. [Journal 775](../775-what-the-venue-owes.md#room-for-closes) has the figures.

## Test

`SheddingTest.noCloseIsShed`, `aTraderWithAFullWindowCanCloseEachOfManyPositions` and `andIsNotTakenToIgnoreAWarningForThat` failed before.
So did `ClosingInAnOverloadTest.theBusiestSessionLosesNoSliceOfItsPosition`, with 275 slices of 500.
The first replaces a test which asked that the seventeenth close be shed. The run on 38 machines has not been repeated.

## Cost

A late close now takes the core as long as any order, where a shed one took an eighth of that. The library and a desk each look up a counter for a close.

## Still open

A session that sends mostly closes, faster than its share of the venue, still has some refused: `ClosingInAnOverloadTest.norDoesOneThatSendsAThousandASecond` is expected to fail. The third cause remains too, when a long election meets an overload.

The outcomes of 2.7 s are not explained. Without a fault, none of our simulated scenes at up to twice the capacity was late for clients that keep their windows.

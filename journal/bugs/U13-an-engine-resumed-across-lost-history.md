# U13: After history was lost, a stock FIX engine retried until its number fitted

Status: fixed.

Found by: reading a8213a42.

## How it showed

An engine without tag 789 hung up at a Logon whose number was too low, and tried again. Each attempt used up a number, so in the end it logged on. It kept fills that no longer existed, and skipped real ones.

## Cause

The venue never learnt which number such an engine expected, and did not know where its own history had ended.

## Fix

When a timeline begins, the core notes each clearing session's next number. Until an engine has shown that it is not beyond that, the answer to its Logon leaves a gap, which makes it say where it is. One that is beyond gets a Logout with the cause, and the report number after which to void. See [journal 231](../231-resuming-fix-after-lost-history.md).

The first version ended only the connections for orders and feeds with their timeline. A FIX connection that sat through a restart would have passed the limit unchecked, and been told of a loss at its next Logon.

## Test

`LostHistoryTest` has scripted engines, and `StockEnginesTest.afterLostHistoryOnlyOnceItHasBeenToldAndPutRight` both real ones. `LostHistoryTest.aConnectionDoesNotOutliveItsTimeline` failed before the second part.

## Cost

After each cold start an engine's first Logon takes two more round trips.

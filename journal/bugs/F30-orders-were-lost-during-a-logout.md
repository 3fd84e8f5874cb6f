# F30: FIX orders that came while the venue was logging out were never answered

Status: fixed.

Found by: one failure of `FixOrdersTest.enginesTradeThroughAKilledLeaderAndKilledFrontEnds` on shared processors. With seven times the faults it failed again at once.

## How it showed

200 orders in a row had no report, although the report numbers had no gap. None of them had been executed.

## Cause

While QuickFIX/J resends on one thread and sends on another, a new message can arrive out of order. Its log had 21,278 before 21,280, and the venue read them the other way round. It rightly logged out with `MsgSeqNum too low`.
The Logout waits for the answers to earlier requests. Orders that came meanwhile were dropped, but their numbers counted as received. They also closed the gap, which let the later orders go that were held behind it.
Either told the core that it had acted on them, so the next Logon did not ask for them.

## Fix

From the moment that the venue decides to log out, no later number counts as received.

## Test

`FixOrdersTest.ordersThatComeWhileTheVenueLogsOutAreAskedForAgain`, which failed before.

## Cost

None.

# KL5: A second Logon forgets a clock that was set back

Status: open.

Found by: the second outside test of FIX Logons.

## How it showed

An engine's clock was set back by 6 s during an outage. Its next connection broke straight after the Logon. The one after that resent an order, which was accepted 6 s late.

## Cause

`FixOrigins.onLogon` compares a Logon with the last accepted one, even if that connection resent nothing. So the fix of LG3 covers only one Logon.

## Fix

None has been tried. The core would have to keep the lag of the Logon under which the oldest unreceived message was sent, until that gap is filled. To keep the old lag whenever a Logon leaves a gap is not enough: fresh orders from after the step would be rejected at each such reconnect.

## Test

`ClockSetBackTest.soDoesTheOneAfterIfNothingHasBeenResent` is expected to fail.

## Cost

None. After setting a clock back, have the engine fill the gap instead of resending its orders.

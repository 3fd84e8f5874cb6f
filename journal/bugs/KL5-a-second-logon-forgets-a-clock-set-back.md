# KL5: A second Logon forgets a clock that was set back

Status: fixed.

Found by: the second outside test of FIX Logons.

## How it showed

An engine's clock was set back by 6 s during an outage. Its next connection broke straight after the Logon. The one after that resent an order, which was accepted 6 s late.

## Cause

`FixOrigins.onLogon` compares a Logon with the last accepted one, even if that connection resent nothing. So the fix of LG3 covers only one Logon.

## Fix

The core keeps the step with the MsgSeqNum of the Logon that showed it, until every message before that number has been received. Each answer to a Logon has both, and the front end adds the step only to the age of those messages.
Without that number, fresh orders from after the step would be rejected at each reconnect. A second step while the first still counts is added to it, and moves the number up.

## Test

`ClockSetBackTest.soDoesTheOneAfterIfNothingHasBeenResent`, which was expected to fail, and `itCountsOnlyForWhatWasSentBeforeTheLogonThatShowedIt`.

## Cost

The answer has 8 more bytes. An order that was sent between two such steps is taken to be older by both, so it may be rejected although it is in time.

# UL4: A FIX report that the engine rejected may never be repeated

Status: fixed, and for a front end that dies, once cluster version 7 is final.

Found by: a review of what the manual and the journal admitted.

## How it showed

A front end lost the sequencers, but not the front ends for orders. Its trader rejected a report and cancelled an order, and the front end died. The report never came again.
By reading, nor did one of a session that had logged on before version 6 and had no receipt yet.

## Cause

A request waits only a second for the repeat, since it may be a cancel. It then tells the core that all messages before it have been dealt with, so the next Logon shows no gap.
A session with no receipt had no number from which to doubt its reports.

## Fix

Such a request has a negative `logon`, since no field can be appended before its cargo. The core then answers each Logon as if the engine's numbers had fallen, until a front end has made the repeats.

A session with no receipt has its last 10,000 numbers doubted. To go back to its beginning would repeat a firm's whole life at its first broken connection after the upgrade.

## Test

`FixRequestsTest.aRequestThatOvertookARepeatLeavesEachLaterFrontEndInDoubtUntilOneHasMadeIt` and `ReceiptsAcrossVersionsTest.aLostRejectEarnsARepeatBeforeTheSessionsFirstReceipt`.
The front end's half of the first was shown only on real processes, with a packet filter.

## Cost

Up to 10,000 duplicates with PossResend, once, for a session from version 5.

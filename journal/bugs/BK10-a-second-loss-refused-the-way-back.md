# BK10: After a second loss, the documented way back was refused

Status: open.

Found by: the outside test of backups.

## How it showed

A client got `history_lost 16`, and logged in with a blank name for response 17, as the manual says. It then got the first loss's number.

## Cause

Every blank name that asked for a response beyond the session's first loss was in doubt.

## Attempt

A login that asked for exactly the response after any loss's last was let in. That also let in a client which had missed both losses and held just that many responses ([BC4](BC4-a-second-loss-hid-the-first.md)), so it was undone. The two send the same login.

The client can ask for 0, or for the response after the number in the second notice.

## Test

`AfterAnOutageTest.itGoesOnWithABlankNameFromWhereEachLossHasLeftIt`, in `core/scenarios`, is expected to fail.

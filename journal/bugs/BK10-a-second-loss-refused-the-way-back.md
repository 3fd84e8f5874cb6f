# BK10: After a second loss, the documented way back was refused

Status: fixed.

Found by: the outside test of backups.

## How it showed

A client got `history_lost 16`, and logged in with a blank name for response 17, as the manual says. It then got the first loss's number.

## Cause

Every blank name that asked for a response beyond the session's first loss was in doubt.

## Fix

A login that asks for exactly the response after any loss's last is not in doubt. No state has changed, so this needs no cluster version.

A second program that shares the session, names no timeline, has slept through both losses and holds exactly that many responses would pass too.

## Test

`AfterAnOutageTest.itGoesOnWithABlankNameFromWhereEachLossHasLeftIt`, in `core/scenarios`.

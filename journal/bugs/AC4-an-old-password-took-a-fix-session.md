# AC4: A password that had been changed still took a FIX session

Status: fixed.

Found by: the outside test of access.

## How it showed

While the replicas for drop copy lagged by half a second, a Logon with the old password reset the session and replaced its SenderCompID. Queries, market data and recovery accepted the old password too.

## Cause

A front end doubted an old state only when that refused a login. And `ClearingLogon` had no mark of the password for the core to compare.

## Fix

A front end for feeds, queries or FIX now asks about a login only once it has the output of all that was sequenced before the login came. That removed the second check of refusals. From cluster version 5, the core also compares the password's mark, and refuses a disabled session.

The first form of this fix kept `halt` and `cancel` from looking up a symbol while the replicas lagged. So a login with the session name `LISTINGS` is still checked against any state, and may ask only for the reference data, which every session may read.

## Test

`LateLogonTest.noneIsAdmittedOnTheWordOfReplicasThatMayHaveMissedAChange` and `oneThatIsSequencedAfterAChangeOfPasswordDoesNotNameTheSession`, and `RiskTest.whileReplicasLagOnlyALoginForTheListingsIsAdmittedAndItGetsNothingElse`.

## Cost

Such a login takes up to a quarter of a second longer on an idle venue. None is accepted while the venue has stopped. Connections that are logged in stay.

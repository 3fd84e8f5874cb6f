# KF2: A kill switch on probation was answered, and cancelled nothing

Status: fixed.

Found by: the outside test of the mends to FIX Logons.

## How it showed

An engine with a slow clock reset its session, sent a TestRequest and a mass cancel, and hung up. Its orders stayed open. The fix of BC1 brought this, and no release had it.

## Cause

Once the engine had gone, `Probation` passed on only heartbeats and requests. Any other message left a gap, behind which the cancel was held.

## Fix

Every kept message goes through the session layer, as on a connection that is open.

## If the front end dies first

A later review asked what happens if the front end dies after its answer, and before the Logon is sequenced again. Neither the reset nor the cancel then takes effect. That breaks no promise: the cancel had no report, and any request that a front end has not passed on dies with it.
The manual tells the engine to reset again, which `LateLogonTest.ifItsFrontEndDiesFirstNothingHasChangedAndItResetsAgain` shows to work.

## Test

The last case of `FixDisconnectTest.evenIfItHasOnlyJustLoggedOn`.

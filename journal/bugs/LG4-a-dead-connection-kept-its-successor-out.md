# LG4: A dead FIX connection kept its successor out

Status: fixed.

Found by: the outside test of FIX, as a lead.

## How it showed

An account or a Clearing session had eight connections at one front end. One died silently, and its engine's next Logon was refused until three heartbeat intervals had passed.

## Cause

A Logon needed a place before it could end the connection that it replaced.

## Fix

A Logon does not count against that limit if it will replace its session's only connection at that front end.

## Test

`LateLogonTest.oneThatReplacesADeadConnectionNeedsNoPlaceOfItsOwn`, which failed before.

## Cost

An account can have up to sixteen connections while such Logons are being answered.

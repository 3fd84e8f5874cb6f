# UG2: Web servers and price feeds trusted a retired authority

Status: fixed.

Found by: the outside test of upgrades and keys, at a01667e2.

## How it showed

After the authorities had been replaced as the runbook says, a listener with an old key was still sent the passwords of the web server, an API key and the price feeds.

## Cause

The venue's own clients followed the list of revoked keys, but read the authorities only when they started.

## Fix

They follow both files, so a retired authority's key passes no handshake. A standby that was opened to such a key is given up at its next heartbeat, before it can be sent a password.

The first fix ended every link to such a key. `KeyChangeTest` refused that, since clients are promised that they keep their connections.

## Test

`ToolRevocationTest.aWebServerFollowsTheAuthoritiesAndRefusesAKeyOfARetiredOne`, whose first form was seen to fail without the fix. Giving up the standby has no test.

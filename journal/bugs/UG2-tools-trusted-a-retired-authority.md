# UG2: Web servers and price feeds trusted a retired authority

Status: fixed.

Found by: the outside test of upgrades and keys, at a01667e2.

## How it showed

After the authorities had been replaced as the runbook says, a listener with an old key was still sent the passwords of the web server, an API key and the price feeds.

## Cause

The venue's own clients followed the list of revoked keys, but read the authorities only when they started.

## Fix

They follow both files, and end a link whose key is from a retired authority. They cannot tell a thief's from an honest one that is older than the new keys, so each connects again once when an authority is retired.

## Test

`ToolRevocationTest.aWebServerFollowsTheAuthoritiesAndLeavesAKeyOfARetiredOne`, which was seen to fail without the fix.

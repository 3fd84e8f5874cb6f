# UQ8: A goodbye from before the finalisation counted as a cut

Status: fixed.

Found by: an outside test of upgrades, at f7269d1f2.

## How it showed

A client that sends no deadlines logged out in good order, and version 6 was finalised. When it resumed, its first orders got `DeadlinePassed`.

## Cause

The core notes a goodbye only once version 6 is final, and takes every other end for a cut.

## Fix

Stored records must replay as they did, so `afterCut` stays. The gateway replica notes the logins that it saw end before that version was final, and the front end then gives the usual deadline, as it did under version 5. A replica that has restarted since errs towards a rejection.

## Test

`LastOrdersTest`.

## Cost

None.

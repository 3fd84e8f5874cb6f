# KB3: A mended link between the sites turned new clients away

Status: fixed.

Found by: the outside test of the fixes to sites.

## How it showed

The link to a healthy standby was cut for 3 s. When it was mended, logins were closed unanswered after 500 ms, in 8 of 8 runs.

## Cause

The second fix of [X2](X2-an-old-site-served-clients-within-reach-of-the-new.md) brought it. TCP tries again after a second, which was also when an attempt was given up. Such an attempt counted as having reached the other site, and was closed before that could speak. Nothing was then dialled for a second.

## Fix

An attempt has its second of patience from when it connects, and a site that is coming back is dialled until it speaks.

## Test

`SiteWatchTest.aLinkThatIsMendedWhileClientsKeepComingTurnsNoneAway`. That class's network now tries again as TCP does.

## Cost

None.

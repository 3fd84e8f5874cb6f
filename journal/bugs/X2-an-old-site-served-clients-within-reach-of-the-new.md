# X2: An old site served clients although it could reach the promoted one

Status: partly fixed. A site that is wholly cut off still confirms orders. The outsider's `promotion-2`, which has the scene again, passed once at cbe3f089 on 16 processors.

Found by: the outsider's `promotion-2` ([471](../471-checking-cluster-version-4-from-outside.md)).

## How it showed

A cut-off site was opened to the promoted one and to clients at once. Forty-one clients resumed across the loss, and six that had lost nothing were turned away. The test was then changed to keep clients away.

## Cause

The old sequencers dial a silent peer once a second, and clients were quicker. Front ends also served what they held until a restarted replica contradicted it.

## Fix

Every front end now listens for leaders at both sites. It halts when the other site's has a promotion's term, before it could pass that leader a login from the lost history.
While it is out of touch with the other site, it holds each new connection until an attempt to reach that site, begun after the client came, has failed. An attempt fails if TCP gets no answer in 200 ms.
A lease from the other site would have covered open connections too, but then a lost standby would stop the venue. Asking before each acknowledgement would make every order wait for the link.

## Test

`SiteWatchTest`, `SupersededFrontEndTest`, and the outsider's `promotion` and `promotion-2`, which again open the old site to both at once.
`promotion-2` has not passed yet. In three runs on four processors, where it needs twelve, no trader had heard of a lost record, so they proved little. The old front ends halted 1.2 s before their sequencers did.

## Cost

While most of the other site's sequencers are silent, a new connection waits up to 300 ms, and one that would wait over 500 ms is closed. No order on an open connection waits.

## Limit

A client that stayed connected to the old site is served until its front end has heard, which is a tenth of a second and a few round trips after the link returns. `lost` lists what it was told.

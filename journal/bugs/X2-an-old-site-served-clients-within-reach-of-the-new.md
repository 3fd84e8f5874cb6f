# X2: An old site served clients although it could reach the promoted one

Status: fixed. Two sites alone now both vote ([1601](../1601-two-sites-both-vote.md)), and `DisasterTest.twoSitesAloneConfirmNothingWhileCutApartAndLoseNothingInAPromotion` shows it. The limits below are those of a venue that sets `accept_unbounded_loss`.

Found by: the outsider's `promotion-2` ([471](../471-checking-cluster-version-4-from-outside.md)).

## How it showed

A cut-off site was opened to the promoted one and to clients at once. Forty-one clients resumed across the loss, and six that had lost nothing were turned away. The test was then changed to keep clients away.

## Cause

The old sequencers dial a silent peer once a second, and clients were quicker. Front ends also served what they held until a restarted replica contradicted it.

## Fix

Every front end now listens for leaders at both sites. It halts when the other site's has a promotion's term, before it could pass that leader a login from the lost history.
Once the other site has been out of reach for 2 s, it holds each new connection until an attempt to reach that site, begun after the client came, has failed. No promotion fits into a shorter partition.
A lease from the other site would have covered open connections too, but then a lost standby would stop the venue. Asking before each acknowledgement would make every order wait for the link.

That left a site that is wholly cut off. Since 0.6.0 [an arbiter votes with both sites](../910-the-arbiter-is-a-voter.md), so such a site has no majority and confirms nothing. Under [`max_loss_ms`](../911-a-bounded-loss.md) it stops within that time.

### The first fix slowed the venue

It held connections whenever the other site had not spoken for 500 ms, for up to 300 ms each, and closed any that had waited 500 ms. So lost packets, a frozen standby or a pause of the watching thread delayed clients or turned them away.

| Before | Now |
|---|---|
| The site had to keep speaking | It is within reach if TCP has connected, or it has spoken, in the last 2 s. After a second without either, it is dialled ten times a second |
| The next attempt began within 100 ms | It begins within 10 ms of the client's coming |
| An attempt failed after 200 ms | It fails after one and a half measured round trips and 10 ms, or 200 ms if that is less or nothing has been measured |
| Whoever had waited 500 ms was closed | They are served, unless a partition has ended within the last second and the other site has yet to speak |

## Why two sites alone can do no more

Take two runs in which the link between the sites goes dead. In one the standby has burnt down, and in the other it has been promoted. The old site receives exactly the same in both, so it does the same.
The promise that a standby never stops the venue makes it confirm orders in the first, and so it confirms them in the second. Only a third place that both sites must ask could tell the runs apart, and the operator who passes `--old-site-is-stopped` is that place.

The same holds for the moment at which the link returns, until a packet has crossed it. A front end that serves a newcomer at once while the standby is gone also does so in that moment. So the wait of about one round trip is the price of the fix.

## Test

`SiteWatchTest`, `SupersededFrontEndTest`, and the outsider's `promotion` and `promotion-2`, which open the old site to both at once.
`ArbiterTest.aSiteThatIsWhollyCutOffConfirmsNothingWhileTheOtherTrades`, `BoundedLossTest`, and the outsider's `arbiter`, in which clients go on reaching a site that is cut off.
The first replaces a test that was expected to fail, which asked the same of two sites alone.

## Cost

While the other site's machines are out of reach, a new connection waits for one attempt: up to 140 ms if the sites are 80 ms apart. No order on an open connection waits. Each link to the other site is made anew every 30 s, to time it.

## Limits

A client that stayed connected to the old site is served until its front end has heard, which is a tenth of a second and a few round trips after the link returns. `lost` lists what it was told.
So is a newcomer, if the link returns over half as slow again as it was, or if a proxy has been accepting connections on the other site's behalf.

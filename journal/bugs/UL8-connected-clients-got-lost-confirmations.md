# UL8: Clients of a site that had been replaced got confirmations

Status: fixed.

Found by: a review of what the manual and the journal admitted.

## How it showed

At two sites alone, a client that stayed connected to the old site was served until its front end had heard of the promotion.

## Cause

That of [X2](X2-an-old-site-served-clients-within-reach-of-the-new.md): the old site confirmed orders by itself.

## Fix

Both sites vote, so the old one confirms nothing without the other. See [1601](../1601-two-sites-both-vote.md). A venue that sets `accept_unbounded_loss` keeps the old behaviour.

## Test

`DisasterTest.twoSitesAloneConfirmNothingWhileCutApartAndLoseNothingInAPromotion`.

## Cost

That of X2.

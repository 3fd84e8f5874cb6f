# KO2: The old site confirmed requests although the promoted site's relays were within reach

Status: fixed.

Found by: the outside test of the mended promotions.

## How it showed

The old site started while the promoted site's three sequencers were down. It confirmed a withdrawal, which the venue never had.

## Cause

A sequencer learned of a promotion only from other sequencers.

## Fix

While it hears none of the other site's sequencers, it keeps links to that site's relays, and ends when one names a promotion that its own site lacks. It does not wait for them, so a site that is wholly cut off is still [X2](X2-an-old-site-served-clients-within-reach-of-the-new.md).

## Test

`ReturningSiteTest.itLearnsOfThePromotionFromTheOtherSitesRelays`.

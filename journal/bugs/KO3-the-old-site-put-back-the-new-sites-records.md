# KO3: The old site put back the promoted site's records, and both sites led

Status: fixed.

Found by: the outside test of the mended promotions, at 55d3af01.

## How it showed

The old site rebooted while the promoted site's sequencers were down. It advised a `put-back` from that site's relay, and afterwards each site had a leader.

## Cause

The mend of [UG3](UG3-the-standbys-relays-were-not-asked.md) took a relay with a later promotion for one that was merely ahead.

## Fix

Such a relay now ends the sequencer ([KO2](KO2-the-old-site-did-not-ask-the-new-sites-relays.md)), and `put-back` refuses it too.

A move leaves no such mark. That case is [SY1](SY1-a-put-back-at-the-site-that-a-move-had-left.md).

## Test

`ReturningSiteTest.itLearnsOfThePromotionFromTheOtherSitesRelays`. The refusal has no test, since the sequencer halts first.

# OT11: A restart of all nodes moved the venue back

Status: fixed.

Found by: a test of two sites on real processes.

## How it showed

After `move west`, `down` and `up`, east led.

## Cause

Each sequencer kept the venue's site only in memory, and began with the cluster file's first.

## Fix

Each notes in `venue-site` where a leader last could trade. A site that only had the lead for a moment, while all nodes were stopping, is not noted. After a start the lead is offered to the noted site for 20 s, since its members may still be replaying.

The witnesses would say the same, but no replica can tell them before there is a leader.

## Test

`VenueSiteTest.afterARestartOfAllTheLeadGoesBackToWhereTheVenueTraded` and `onlyASiteThatLeadsAndCouldTradeIsRemembered`.

## Cost

If the noted site's sequencers answer but cannot lead, a cold start takes up to 20 s longer.

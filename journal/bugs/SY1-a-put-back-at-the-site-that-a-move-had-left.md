# SY1: A put-back at the site that a move had left displaced the venue

Status: fixed.

Found by: a reading of the fix of [KO3](KO3-the-old-site-put-back-the-new-sites-records.md), and then shown on real processes.

## How it showed

One of east's sequencers was down during a move to west. Then the sites were cut off from each other, and east's other two lost their disks. They advised a `put-back`, which succeeded with west's relay named as lost.
After two overrides each site had a leader. When the link returned, west's relay stood at east's last record, and west's replicas had ended.

## Cause

A move begins no timeline. So a disk from before it takes its own site for the venue, and the relay for one that is merely ahead.

## Fix

A first fix had the commands refuse if the other site led, or if this site's replicas named its witnesses. The sequencers still gave the advice, and carried it out if none of those answered.

Now each relay keeps the voters of its last block on disk, and passes them on. If the relay that is ahead names a voter at another site which a sequencer's log does not know, that sequencer says that the venue has moved. It refuses `put-back` and `override`, and can be promoted. See [932](../932-who-knows-better.md).

## Test

`MovedAwayTest`, where `itsSequencersAdviseNoPutBack` was expected to fail, and `hearsay.pml`. The refusals hold with west dead, east's replicas stopped and its relay restarted.

## Cost

A site that loses most of its disks in the middle of a move must be promoted, and cannot be put back. A relay whose last block came under release 0.5.0 names no voters, so only the commands' own checks apply then.

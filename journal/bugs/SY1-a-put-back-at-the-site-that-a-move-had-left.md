# SY1: A put-back at the site that a move had left displaced the venue

Status: partly fixed.

Found by: a reading of the fix of [KO3](KO3-the-old-site-put-back-the-new-sites-records.md), and then shown on real processes.

## How it showed

One of east's sequencers was down during a move to west. Then the sites were cut off from each other, and east's other two lost their disks. They advised a `put-back`, which succeeded with west's relay named as lost.
After two overrides each site had a leader. When the link returned, west's relay stood at east's last record, and west's replicas had ended.

## Cause

A move begins no timeline. So a disk from before it takes its own site for the venue, and the relay for one that is merely ahead.

## Fix

`put-back` and `override` refuse if a sequencer of the other site leads. If none is known to lead, they refuse if the site's own replicas say that every witness is at the other site.

## Test

`MovedAwayTest.noCommandGivesEastALeader`. Without the fix, the put-back succeeded in the same scene.

## Cost

While a move has brought a site the lead but no witness yet, a lost quorum there can be mended only with that site's replicas stopped. An old site that still leads after a promotion may have to be stopped first.

## Still open

The sequencers still give the advice, and carry it out if neither the leader nor a replica that saw the move answers the command. Relays would have to keep the voters on disk and pass them on.
`MovedAwayTest.itsSequencersAdviseNoPutBack` is expected to fail.

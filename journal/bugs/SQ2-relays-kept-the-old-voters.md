# SQ2: After a put-back, relays ignored changes of the members

Status: fixed.

Found by: the outside test of the sequencer and the stream.

## How it showed

The relays ran through a `put-back`. Two members were then replaced, the relays went on counting the old voters, and no client was answered.

## Cause

A relay adopted a list of voters only at a higher Raft index than the last. Indices went back at a put-back, an override and a restore.

## Fix

`Voters` compares indices only within a timeline. A list from another timeline, unless that is an ancestor, counts at any index once no living majority reports the old list in the old timeline.
That condition keeps removed members with a timeline of their own from displacing the venue's.

## Test

`VotersTest`. The first reproduction checks that the index has gone back, which a put-back no longer causes ([SQ4](SQ4-an-old-disk-won-after-a-put-back.md)). Without that one check, its order was answered on real processes.

## Cost

None.

# BK9: Two `promote` commands at once stranded a sequencer

Status: fixed.

Found by: the outside test of backups and standby sites, at 24bad843.

## How it showed

Two sequencers took the timeline of one command, and the third that of the other. The third never became ready, even after a restart.

## Cause

Each command gave its own random timeline to all sequencers at once, and no sequencer could give a promotion up.

## Fix

A command now goes to one sequencer first, and plans again if that has another promotion. Commands that reach different sequencers can still differ.
So a sequencer no longer counts its own promotion until that has begun. It is then superseded like one of the old site: it halts, and joins empty at its next start.
A standby also takes a checkpoint only from a member whose log is in the leader's term. It once seemed to have taken the stranded one's, and so counted a promotion too many.

Its test then failed once in a full build. A sequencer that had been greeted by both promotions went on doubting after it had taken the winner's. The dead loser's greeting still counted, which [SE1](SE1-a-lost-promotions-greeting-still-counted.md) mends.

## Test

`TroubledPromotionTest.aPromotionThatHasLostIsGivenUpAndTheCommandRepeatsTheWinnersNumber`. No test overlaps two commands.

## Cost

A promotion takes one more request.

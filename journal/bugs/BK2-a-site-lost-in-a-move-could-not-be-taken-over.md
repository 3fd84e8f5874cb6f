# BK2: A site that was lost during a move could not be taken over

Status: fixed.

Found by: the outside test of backups and standby sites, at 24bad843.

## How it showed

The old site died after `move` had changed the members, and before it had changed the witnesses. The new site had every record and answered nothing, and `promote` said that it was the venue already.

## Cause

Only a promotion can name witnesses without the word of the old ones, and both the command and the sequencers refused one while there was a leader.

## Fix

If the site leads but has no majority of the witnesses, and no majority answers, the command first has its sequencers take no input. It then promotes the site as usual. They take input again after two minutes if it does not.
The leader could instead have begun a promotion's timeline in its running log. Release 0.4.0 would number that entry differently, so it would have needed a new cluster version.

Its test then failed once in a full build. The stream had no `TimelineStarted` after the promotion, because the members had been in the old timeline all along, so the witnesses never changed. A leader now always begins a timeline that a promotion has named. No test forces that race. By reading, a change of leader at that moment can begin a second, needless timeline.

## Test

`TroubledPromotionTest.aSiteThatHasTheLeadButNotTheWitnessesTakesOverAndLosesNothing`.

## Cost

The books go to cancel-only, as after any promotion. The leader reads one more volatile flag for each entry.

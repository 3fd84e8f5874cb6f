# BK11: A repeated `promote` never gave the number

Status: fixed.

Found by: the outside test of backups and standby sites, at 24bad843.

## How it showed

The command was interrupted after the sequencers had acted. Given again, it said only that the site was the venue already, and not up to which record history stood.

## Cause

It returned as soon as it found a leader. The first run invited the interruption, since it waited minutes for a sequencer that hung.

## Fix

Sequencers show the number as `promoted_after`, and the repeated command prints it and waits for output. Once a majority has answered, the others get 5 s.

## Test

`TroubledPromotionTest.aPromotionThatHasLostIsGivenUpAndTheCommandRepeatsTheWinnersNumber`.

## Cost

None.

# CM1: `promote` said that records stand before the promotion was on disk

Status: fixed.

Found by: the outside test of the operator's tools.

## How it showed

The site was killed at the line "Every record up to N stands", and only one sequencer of three came back promoted. After a power cut, a second promotion could have ended at a lower number.

## Cause

A sequencer answers once it has handed the checkpoint to another thread. It has then neither saved it nor fetched the records.

## Fix

The command prints the number once a sequencer leads in the new timeline, which takes a majority of disks.

## Test

`TroubledPromotionTest.eachCommandOfAMoveAndAPromotionDoesItsWholeJob`.

## Cost

The line comes an election later. The command ends when it did.

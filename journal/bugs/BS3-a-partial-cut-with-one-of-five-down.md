# BS3: With one of five sequencers down, a partly cut-off leader answered nobody

Status: fixed.

Found by: the outside test of the sequencers' mends.

## How it showed

The cut of [MA6](MA6-a-partly-cut-off-leader-answered-nobody.md) was made while one of five members was down. The leader kept the lead, and no order was answered in 30 s.

## Cause

A successor had to hear every voter, which nobody does while one is down.

## Fix

Each member reports how many voters it hears steadily, in a field appended to `SequencerReport`. A leader that misses a voter hands over to one that hears more than it does.

## Test

`PartialCutTest` with five members.

## Cost

None.

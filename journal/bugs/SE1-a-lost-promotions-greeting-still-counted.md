# SE1: The greeting of a promotion that had lost still counted

Status: fixed.

Found by: a test that forces the races of a promotion.

## How it showed

A sequencer that had been greeted with two rival promotions went on doubting after it had taken one of them, for as long as the other's sequencer was down.

## Cause

The mend in [BK9](BK9-two-promotes-stranded-a-sequencer.md) looked for a history that ends before its last timeline begins. A `HistoryEnd` never does, so that rule did nothing.

## Fix

A greeting no longer counts as a way on once this member's own history has forked from it.

## Test

`ForksTest`.

## Cost

None.

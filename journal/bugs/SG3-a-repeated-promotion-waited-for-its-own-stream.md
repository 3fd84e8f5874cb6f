# SG3: A repeated `promote` waited for the stream of its own promotion to stop

Status: fixed.

Found by: the table of commands' faults, on its first whole run ([770](../770-two-tables-of-faults.md)).

## How it showed

The command was killed just after it had promoted the first sequencer, and was repeated at once. The site took over, but the repeat waited four minutes for "the stream to stop", and failed.

## Cause

It looked for a leader only at its start, a moment before the election.

## Fix

It goes on looking while it waits, and then reports the promotion that has taken effect.

## Test

`CommandRacesTest.aRepeatNoticesThatTheInterruptedPromotionHasTakenEffectMeanwhile`.

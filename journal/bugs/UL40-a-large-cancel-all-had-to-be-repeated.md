# UL40: A very large spot `cancel-all` had to be repeated

Status: partly fixed.

Found by: the review of [BG2](BG2-cancels-by-name-counted-as-waste.md).

## How it showed

A `cancel-all` of far more than 60,000 spot orders ran out of its 5 s, and left the rest until it was called again.

## Cause

The list and the cancels both had to end within the call, as in [LM5](LM5-makers-who-cancelled-all-together-cancelled-nothing.md).

## Fix

The server goes on cancelling after it has answered that the outcome is unknown. From then on it leaves orders that are newer than the call.

## Cost

The answer is still 504 after 5 s. If the server dies, only a repeat cancels the rest.

## Test

`SweepTest` covers the order of the steps. No test covers the time after the answer.

# TS5: A reversal was neither shown nor confirmed after a loss

Status: fixed.

Found by: a tester, on real processes.

## How it showed

While access was unconfirmed, a repeat of a reversal that had survived got 422. `meridian reference` said the same of a reversed deposit as of any other, and no runbook said to repeat lost corrections.

## Cause

The core checks access before it looks for the reversal, and only busts looked first.

## Fix

Reversals look first too, `reference` names the reversal, and both runbooks have the step.

## Test

`BackOfficeAfterALossTest`.

## Cost

One more query for each reversal.

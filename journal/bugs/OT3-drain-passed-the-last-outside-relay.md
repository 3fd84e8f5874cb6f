# OT3: `drain` passed the last relay that `max_loss_ms` needed

Status: fixed.

Found by: a test of two sites on real processes.

## How it showed

With the standby down, the arbiter was "ready to stop", and trading stopped with it.

## Cause

The check knew nothing of the bound.

## Fix

Under `max_loss_ms`, a relay outside the venue's site stays unless another is ready.

## Test

`StopSafetyTest.theLastRelayThatALossBoundCanUseStays`.

## Cost

None.

# CM8: `lost` executed a poisoned record that had been rejected

Status: fixed.

Found by: the outside test of the operator's tools.

## How it showed

A mended binary listed an order as accepted although its trader had been told `RejectedByOperator`. The faulty binary would have thrown.

## Cause

It knew only the rejections of the present history.

## Fix

It counts the votes among the lost records first, with the code that a restore uses (`StoredVotes`). At a record that throws and was never rejected, it writes the rows before it, names it and exits with 1.

## Test

`LostPoisonTest`. A record that was never rejected has no test.

## Cost

The lost records are read once more.

# TU2: A held withdrawal was debited again

Status: fixed before any release.

Found by: following the runbook after a restore, with a withdrawal that the back office had approved.

## How it showed

`meridian reference` denied the withdrawal, and `meridian withdraw` took the money a second time.

## Cause

A hold books its steps under references of its own, and leaves the bare one free.

## Fix

The commands and files look for a hold before they withdraw. A hold and its approval look for a plain withdrawal, and cancel the hold if there is one.
From cluster version 6 the core also refuses a withdrawal under either form once the other has been carried out, which covers programs and races.
A second test then withdrew again under `PAYOUT-77` (TU4), since the skeleton of the hold began with `HOLD`. The core now compares a hold by its bare reference, so whatever it recognises as retyped counts here too (`TransfersTest`).
Debiting under the bare reference would let the core decide alone. But a plain withdrawal could then pass for a hold whose server died, and a cancel would refund money that had been paid out.

## Test

`BackOfficeTest.aWithdrawalIsBookedOnceByWhicheverWayItComes` and `evenByAProgramThatAsksNobody`.

## Cost

One query and one more SHA-256 for each withdrawal. A reference whose hold was cancelled cannot be used by hand either.

# UQ6: A front end of 0.5.0 repeats fills unmarked

Status: open.

Found by: a tester, on release 0.6.0.

## How it showed

Under version 6, a FIX trader reset its numbers at a front end of 0.5.0. Its earlier fills came again under new numbers without PossResend, and again at each later reset.

## Cause

The core moves a session's origin back at a reset as soon as version 6 is active. The old front end neither marks what lies before the reset nor asks for receipts.

## Fix

There is none yet, and none was tried.

## Test

There is none yet.

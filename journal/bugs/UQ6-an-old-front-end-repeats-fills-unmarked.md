# UQ6: A front end of 0.5.0 repeats fills unmarked

Status: gone with release 0.7.0, which cannot run beside 0.5.0.

Found by: a tester, on release 0.6.0.

## How it showed

Under version 6, a FIX trader reset its numbers at a front end of 0.5.0. Its earlier fills came again under new numbers without PossResend, and again at each later reset.

## Cause

The core moves a session's origin back at a reset as soon as version 6 is active. The old front end neither marks what lies before the reset nor asks for receipts.

## Fix

None was needed in this release, whose nodes refuse a link with one of 0.5.0, since that is two versions away. Such a front end never becomes ready, which the reproduction showed. One of 0.6.0 marks repeats as this one does.

A venue that mixes 0.6.0 and 0.5.0 still has the bug.

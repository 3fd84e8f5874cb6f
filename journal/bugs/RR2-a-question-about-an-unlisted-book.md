# RR2: A front end's question about an unlisted book ended a replica

Status: fixed.

Found by: `StolenKeyTest.senselessQuestionsEndNoReplica`, in one full build.

## How it showed

A replica halted with a `NullPointerException`. No sound front end asks such a question, but one in a stranger's hands could have ended every witness.

## Cause

To go on within a level, the replica looked up the book's tick without asking whether the book was listed. That test mostly misses it, because the replica hangs up before it takes the look.

## Fix

Such a range is empty, like any other of an unlisted book.

## Test

`StolenKeyTest.norDoWildPricesOrNumbers` now asks it and waits for the answer.

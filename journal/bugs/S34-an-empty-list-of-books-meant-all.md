# S34: An empty list of books switched them all

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

`activate 1 --books ,` switched every book, and so would a script whose list came out empty. Going back to rules 1 cancels icebergs.

## Cause

An option that named nothing looked like one that was not given.

## Fix

`activate` and `rollback` refuse it.

## Test

`VenueCommandsTest.anEmptyListOfBooksIsNotAllOfThem`, seen to fail first.

## Cost

None.

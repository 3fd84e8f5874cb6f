# BG1: A thread that was catching up dropped messages that a subscriber wanted

Status: fixed before any release.

Found by: reading, for a test that had failed once ([journal 1340](../1340-tests-that-failed-by-chance.md)).

## How it showed

It was not seen on a cluster. In a test, a thread that worked off a backlog at twenty times real time dropped the messages for which a subscriber was waiting. That subscriber would have needed a replay. No message could be lost.

## Cause

A subscriber says what it waits for every 50 ms of the thread's clock, and a stream forgets that after two reviews. The reviews came every 250 ms of venue time.

## Fix

The reviews go by the thread's clock. A run's age still goes by venue time.

## Test

`BooksTest`, whose cases for 20 and 100 times real time failed before.

## Cost

None.

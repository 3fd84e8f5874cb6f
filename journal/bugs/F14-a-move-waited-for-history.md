# F14: Subscribers to many books were 18 s behind after a move

Status: fixed.

Found by: a model's review of market data, queries and drop copy, at c2afe8e.

## How it showed

64 subscribers to 400 books moved to a front end that had no subscribers, and each of their 25,600 subscriptions needed a replay.

## Cause

A thread kept nothing of a view that nobody followed.

## Fix

A thread keeps the newest 1.5 to 3 s of every feed, and makes the Levels view from that when somebody first follows it. Replays are still not shared, so a crowd that comes from further back takes turns.

## Test

`QuietBooksTest.whoeverComesFromAnotherFrontEndNeedsNoHistoryThoughNobodyHereFollowedItsBooks`, which failed before for both views. The reproduction says that the bug is gone. Three older tests of replays now restart the front end first, or they would no longer need any.

## Cost

Speed and memory: one copy of every feed message in each thread, kept for up to 3 s, even if nobody follows it.

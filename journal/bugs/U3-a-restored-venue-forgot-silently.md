# U3: A restored venue let a client keep a fill that no longer existed

Status: fixed.

Found by: trying the venue as a new user would, at a8213a42.

## How it showed

The venue was stopped and started from an earlier copy of its disks. A client resumed without an error, although its last fill had been undone, and the fill's execution ID was used again.

## Cause

A client said only how many responses it had. The restored venue made new responses with those numbers, and each refused login added one, so a client that kept trying got in.

## Fix

Login Accepted names the timeline, and the core keeps where each session's responses and each feed stood when a timeline ended. A claim to more gets `history_lost`, and that login is never sequenced ([211](../211-clients-and-lost-history.md)).

## Test

`TimelineTest.aClientWithALostResponseIsRefusedThoughItsNumberExistsAgain` in `frontend/orders`, for clients that name the timeline and those that do not, and `LostFeedHistoryTest`.
[Journal 470](../470-taking-thirteen-fixes-out-again.md) has the failure without the fix.

## Cost

A new timeline closes every connection, so cancel-on-disconnect applies. The core's state has 64 bytes more for each session.

## Limit

A client that named no timeline was not told of a loss if another program had used its session since. That is [U21](U21-a-nameless-client-resumed-across-a-loss.md).

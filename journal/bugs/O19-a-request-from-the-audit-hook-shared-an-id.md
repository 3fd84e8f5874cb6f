# O19: A request that was sent from `onRequest` shared its ID with the one being shown

Status: fixed.

Found by: a review of the fix for F19, by reading.

## How it showed

A listener that sent a request from `onRequest` gave it the ID of the one that it was being shown. The venue dropped the outer one as a copy, although `send` had returned another ID for it.

## Cause

Since [F19](F19-an-exception-in-a-listener-lost-messages.md) an ID is used up only when `onRequest` has returned. That is right if it throws: the request is never sent, and the next takes its ID.

## Fix

`send` throws while a new request is being shown.

## Test

`RequestTest.norCanItSendARequestOfItsOwnUnderThatId`, which failed before.

## Cost

None.

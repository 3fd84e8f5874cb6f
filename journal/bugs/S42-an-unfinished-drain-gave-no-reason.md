# S42: A drain that could not finish gave no reason

Status: fixed.

Found by: a review of the fix for K38, on real processes.

## How it showed

Without a quorum, a front end's `/admin/drain` answered `java.util.concurrent.TimeoutException` after 20 s. It did not say that the clients had been sent away, and that the front end would take no others.

## Cause

A drain ends only when all that the clients sent is sequenced, and the exception for that wait has no message.

## Fix

The answer says what the drain waits for, and that it goes on unless it is undone.

## Test

`FrontEndFaultTest.aDrainThatCannotFinishSaysWhyAndThatItGoesOn`, seen to fail first.

## Cost

None.

# LB4: A `QueryClient` failed every call after lost history, and blamed the venue

Status: fixed.

Found by: the outside test of the client libraries.

## How it showed

After a restore that lost 20,000 records, each call waited 10 s and said that the venue was behind or had stopped.

## Cause

The client asks for at least the number of its last answer, and nothing lowered that number.

## Fix

At a timeline that has not answered it before, a call that has waited 3 s asks with no lowest number. Answers are at most 2 s old, so an answer below the wanted number proves that the record is gone. That call fails with `HistoryLost`, and later ones are answered.

Dropping the number at once on any new timeline would be simpler. But the program may just have named an outcome of the new timeline, and would then get an answer from before it. A timeline that has answered before never counts as new, so an abandoned site cannot pass for a loss.

## Test

`RiskTest.aClientWhoseRecordIsLostIsToldOnceAndThenAnswered`, which failed without the fix.

## Cost

The call that finds the loss takes about 4 s. If the new history has already grown past the old number, the client is simply answered, and the program learns of the loss from its trading session.

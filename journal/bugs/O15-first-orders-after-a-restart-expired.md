# O15: The first orders after a client's restart expired at once

Status: fixed.

Found by: a model's review of order entry, at c2afe8e.

## How it showed

A program took 2 s over the responses that it had missed, and its first order got `DeadlinePassed`.

## Cause

The library took its own `LoggedIn` for a fresh stamp of venue time, although that had waited behind the replay.

## Fix

The stamp is dated from the notice `logged_in`, which comes ahead of the replay and after the login was sequenced.

## Test

`ComingBackTest.theTimeSpentOnMissedResponsesIsNotTakenFromTheNextOrdersLifetime`, which failed before. The reproduction says that the bug is gone.

## Cost

None.

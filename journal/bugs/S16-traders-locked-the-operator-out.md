# S16: traders within their limits took every place for queries, and the operator's commands failed

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

With 64 accounts holding 16 connections each, `halt`, `set-index`, `fund-insurance` and `withdraw` said "this front end is full".

## Cause

Those commands ask for reference data first, and places were first come, first served.

## Fix

An operator's session is admitted beyond a port's limit. Its own limit of connections still holds.

Her query then still waited behind theirs, for 2 s for each front end that they had filled, and a command gives up after 10 s. Operators' queries now have a line of their own at the replica.

## Test

`StrangersTest.tradersWhoTakeEveryPlaceForQueriesLeaveRoomForAnOperator` and `anOperatorsQueryDoesNotWaitBehindThoseOfTraders`, in the harness. `S16-traders-lock-out-the-operator` says gone.

## Cost

A query between nodes is 4 bytes longer.

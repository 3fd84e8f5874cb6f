# RV13: Waiting readers shut the history out

Status: fixed.

Found by: a model's review of release 0.6.0, from reading. A script then showed it.

## How it showed

120 readers that waited for events took all of PostgreSQL's connections, so a restarted history could not connect.

## Cause

Each kept a connection for its whole wait.

## Fix

All requests of a server share four connections, one look at a time. Readers of events also have threads of their own, since 256 of them would have shut out every change.

## Cost

Large pages take turns.

## Test

`HistoryConnectionsTest` and `BackOfficeGuardsTest.norDoReadersThatWait`.

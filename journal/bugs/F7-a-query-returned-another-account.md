# F7: After one exception, `QueryClient` returned the answer to the query before

Status: fixed.

Found by: a model's review of market data, queries and drop copy, at c2afe8e.

## How it showed

Another client's listener threw during a query. The next four calls each returned the account asked for before.

## Cause

The connection was kept with an answer still to come, and `queryId` was never compared. A query from a callback could likewise take over the one under way.

## Fix

The connection is dropped whenever a query ends without its answer, or an answer has another `queryId`. A query from inside another throws `IllegalStateException`.

## Test

Two cases in `RiskTest`, which failed before. The reproduction says that the bug is gone.

## Cost

None.

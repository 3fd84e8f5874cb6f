# F13, K18: One account delayed everybody's subscriptions by asking for snapshots

Status: fixed.

Found by: a model's review of market data, queries and drop copy, at c2afe8e.

## How it showed

One account asked for snapshots and hung up. Another's subscription to an empty book took 3.5 s. A flood without hanging up cost others 138 ms. The other parts of K18 are not about market data.

## Cause

Copies were made in the order asked for, whether or not anybody still wanted them.

## Fix

A copy lasts only while somebody waits for it. Accounts take turns, with at most four copies of orders, or 24 of levels, under way for each. An instrument that is not listed costs one look, not two.

## Test

`StrangersTest.copiesThatNobodyWaitsForAnyMoreDelayNobody` and `oneAccountsSnapshotsDelayAnothersLittle` allow 50 ms of stepped time, and took 3,010 and 195 ms before. The reproduction says that the bug is gone.

## Cost

None.

# M9: Each withdrawal visited every account, so a batch of them stopped trading

Status: fixed.

Found by: a model's review of the rules and the liquidator, at c2afe8e.

## How it showed

An order waited over 20 s behind 5,000 withdrawals. The first withdrawal after a restart or a long move also visited every idle position, which took 160 ms. Of K37's other parts, replicas' collections are in P13's file.
Nothing was done about a disk that is mounted with `discard`, or about sessions staying away from a front end that has restarted.

## Cause

The cover was worked out from scratch each time, and estimates of margin were renewed only when needed.

## Fix

`Cover` examines only the accounts that have changed, and those near bankruptcy if a mark has moved. It examines all once the marks have travelled 2%. Estimates are made when a snapshot is loaded, and each tick
renews a few that are growing old. No rule changed.

## Test

Four cases of `WorkPerRequestTest` count the visits, and failed before. The differential test compares the result with the model's, which still adds up everything. The reproduction says "gone": 473 ms.

## Cost

Speed: each order and fill sets a bit. Loading a snapshot visits every position once.

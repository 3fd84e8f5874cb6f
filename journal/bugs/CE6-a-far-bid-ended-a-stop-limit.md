# CE6: A far bid still ended a stop-limit

Status: fixed from cluster version 7.

Found by: a tester of version 7's first mends, on real processes.

## How it showed

A stop-limit that had to rest lacked the margin only because of a far bid. It was made immediate, and cancelled.

## Cause

Room was made only for what could fill at once.

## Fix

It is also made if the stop could then rest.

## Cost

None.

## Test

`StopLossTest.orToLetAStopLimitRest`.

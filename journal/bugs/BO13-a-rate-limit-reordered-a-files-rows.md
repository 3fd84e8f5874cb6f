# BO13: A rate limit reordered a file's rows

Status: fixed.

Found by: a model's test of the back office on real processes, at f7269d1f2.

## How it showed

Under a rate limit, a withdrawal was refused although the row before it had funded it, and one that lacked funds was paid.

## Cause

A batch was sent at once, and the allowance could refill within it. Later rows then overtook one that had met the limit.

## Fix

`Allowance` follows the venue's rule by the times in the outcomes, and rows go together only as far as they are sure to pass. Otherwise one goes alone. If the limit is lowered during a load, the command fails and names the row.

Sending every row alone would have been simpler, but costs a round trip for each.

## Cost

A load no longer uses the burst that its session has at the start.

## Test

`BackOfficeTest.andLetsNoRowOvertakeAnother` and `AllowanceTest`.

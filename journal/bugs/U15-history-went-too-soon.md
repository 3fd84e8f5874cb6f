# U15: By default the audit trail went within an hour of peak, and unfetched fills within a weekend

Status: fixed.

Found by: reading the defaults as a new operator would.

## How it showed

By arithmetic: a billion records are 55 minutes at 300,000 a second. The default reserve was also too small for the shipped layout.

## Cause

Both were kept by size, and the sizes were chosen for a benchmark.

## Fix

The stream, responses and reports are [kept for a stated time](../225-keeping-output-for-a-stated-time.md), four days by default. Limits on size only let more be kept. The reserve is gone.

## Test

`ShortOfDiskTest.noHistoryGoesBeforeThePeriodIsOverWhateverTheLimitsOnItsSize`, `RetentionPeriodTest.theyStayToTheLastSecondAndThenGo` and `DisksTest.neitherAnOutageNorAStepOfTheClocksUsesUpTheRetentionPeriod`.
[Journal 470](../470-taking-thirteen-fixes-out-again.md) has the failure without the fix.

## Cost

[Larger disks](../../docs/sizing.md#disk).

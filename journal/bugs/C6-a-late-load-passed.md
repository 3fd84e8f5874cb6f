# C6: A run could pass with waits of over 2 s, if the load had sent those requests late

Status: fixed.

Found by: running the workloads at full size, at c2afe8e.

## How it showed

`failover.toml` and `flood.toml` each passed with a worst wait of 2.1 s.

## Cause

The checker counts from when a request was handed to the library, and the report from when it was due. Nothing judged the second.

## Fix

If the checker finds nothing, `TimeLimits` holds the waits from when they were due to the same 2 s and the same outages. A longer one is `LOAD_LATE`. The run then
ends with `NOT SHOWN` and exits 1. Beside an outage the time is known only to a tenth of a second, and that doubt goes to the run.

## Test

`TimeLimitsTest.aWaitOfOverTwoSecondsFromWhenItWasDueIsNoPass` and `theTwoSecondsStartAfreshAfterAnOutage`.

A review checked that this leaves no way to pass. Whatever the checker finds fails the run by itself, a load that is behind skips nothing that was due, and refusals are timed too.

## Cost

None to the venue. Fewer runs pass on a machine that is short of processors.

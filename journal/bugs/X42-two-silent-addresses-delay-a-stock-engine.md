# X42: Two silent addresses make a stock engine's drop copy late

Status: open.

Found by: the outside test of two sites ([journal 471](../471-checking-cluster-version-4-from-outside.md)).

## How it showed

With both front ends of a standby site cut off, drop copy took 2,460 ms to reach an engine that tried each address in turn for 1.25 s.

## Cause

The engine spends its whole two seconds at addresses whose packets are dropped. No process of the venue hears from it in that time.

## Fix

The Java library and the web server look elsewhere after 250 ms ([journal 523](../523-two-silent-front-ends.md)), and the manual advises the same.
Nothing in the venue can help an engine that waits longer, since it has reached no running front end.

## Test

`SilentFrontEndsTest` covers the library. Its case `soIsAnEngineThatWaitsAsLongAtEachAddress` is expected to fail. The outsider's schedule `standby` has an engine that waits 1.25 s, and is expected to report late drop copy.
At 3705c3e3 it did, with 2,590 ms at worst, and broke no other promise.

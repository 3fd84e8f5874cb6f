# KF1: The web server served an old book as new again

Status: fixed. It was never released.

Found by: the outside test of the fix of [X39](X39-feeds-fall-behind-in-a-crash.md).

## How it showed

For one round trip after the server had logged in again, it served an ask that had traded 10 s before. With front ends of 0.4.0 and a slow link, it did so for as long as the link was slow.

## Cause

That fix took out the probe of [WB8](WB8-an-old-book-was-served.md), and the library counted any packet as proof until the first `as_of` came.

## Fix

Only `as_of` is proof. The server probes again at a front end that sends none.

## Test

`LateReadersTest.aLoginIsNoProofOfBeingUpToDate`. The probe was checked only by the finder's script.

# TT2: An order that was not carried out left its stop

Status: fixed before any release.

Found by: pausing two witnesses for 1.6 s while a web key placed orders with stop-losses.

## How it showed

An order got status 503, but its stop was accepted. The key's next order with a stop was then rejected for good, since it found two.

## Cause

The web server and the Java library judged each request of a row by itself. A stop is reduce-only, so it had the room for closes when its order had none.

## Fix

A row is sent if its last request may be, and is otherwise refused whole.

## Test

`AwaitOutcomesTest.anOrderThatIsRefusedTakesItsStopsWithIt` covers the library. The web server's part was checked by repeating the scene, and has no test.

## Cost

None. A FIX order that gets a session-level Reject still leaves its stops until the session's next request, which the manual says.

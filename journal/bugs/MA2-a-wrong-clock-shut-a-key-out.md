# MA2: One web server's wrong clock shut a key out at every server

Status: fixed.

Found by: the outside test of machines. A key placed one order at a server that was an hour ahead. Once the venue had forgotten that signature, all the key's requests got 10002.

## Cause

A timestamp was held only against the server's clock, and then became the session's horizon.

## Fix

The server also holds it against venue time. An order or an amendment that is over 5 s ahead gets 10002. A cancel must go through, so it is sent with a time that is 5 s ahead.

## Test

`WrongClockTest` checks that rule. No test of the project runs a server with a wrong clock.

## Cost

A venue that waits for `accept-time` takes no signed orders. A cancel whose time was changed could be replayed within its window, once the venue has forgotten its signature.

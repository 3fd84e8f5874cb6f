# AC3: One WebSocket with no key ended the web server

Status: fixed.

Found by: the outside test of access guards. A connection sent ping frames and read nothing, and the server ran out of memory within a minute.

## Cause

Vert.x answers pings and gathers fragments by itself. The allowance and the test for a slow reader saw only whole texts.

## Fix

A handler ahead of Vert.x charges every other frame as a request, and closes a connection that cannot be written to. A connection that is being closed is cut after 10 s or 10,000 more frames. Before, it was read at full speed.

## Test

`everyFrameCountsAsARequest` in `testing/ccxt/guards.test.js`, which `WebAnswersTest` runs.

# T3: A login at the start of a long outage was told to give up

Status: fixed.

Found by: a review of what a long uptime does, at a8213a42, and then on real processes.

## How it showed

Without TLS, a client logged in just as the sequencers lost their quorum, and sent a heartbeat each second as the protocol asks. The 65th earned `protocol_error`, on which clients stop for good.

## Cause

Only logins that had not yet been offered to the sequence were timed out. And without TLS, the allowance of heartbeats before Login Accepted was never renewed.

## Fix

While the venue is unavailable, a login that has been offered gets `try_again` like any other. The allowance is renewed every 5 s on every connection.

## Test

`LoginInAnOutageTest` begins the outage at each millisecond of a login.
[Journal 470](../470-taking-thirteen-fixes-out-again.md) has the failure without the fix.

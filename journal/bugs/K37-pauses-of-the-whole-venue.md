# K37: Several things pause the whole venue, and sessions never return to a restarted front end

Status: partly fixed.

Found by: the reviewer who checked what the project's own documents admit, at c2afe8e.

## How it showed

The documents admitted pauses for a withdrawal (160 ms), for `discard` (300 ms) and for a replica's collections (250 ms), and that sessions stay where they have moved to.

## Fix

The withdrawal is [M9](M9-each-withdrawal-visited-every-account.md), which is fixed. Two replicas no longer collect at the same moment (P13). Nothing else has been tried.

Sessions are left where they are on purpose. A move cancels the orders of a session with cancel-on-disconnect, and a front end that serves its sessions promptly is as good as an empty one. The others are sized to hold everybody, and `meridian drain` moves sessions when an operator wants that.

## Test

`MovingTest.sessionsSpreadOutAgainAfterARestart` is expected to fail. The pause for `discard` is the disk's own, and has no test.

## Still open

A disk mounted with `discard` can pause the venue for 300 ms, and sessions stay unevenly spread after a front end has restarted. Neither breaks the 2 s by itself, and only the second has a test: `MovingTest.sessionsSpreadOutAgainAfterARestart`.

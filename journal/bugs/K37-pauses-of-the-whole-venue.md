# K37: Several things pause the whole venue, and sessions never return to a restarted front end

Status: partly fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

The documents admitted pauses for a withdrawal (160 ms), for `discard` (300 ms) and for a replica's collections (250 ms), and that sessions stay where they have moved to.

## Fix

The withdrawal is [M9](M9-each-withdrawal-visited-every-account.md), which is fixed. Two replicas no longer collect at the same moment (P13).

The Java library takes a session back to a front end that has been repaired, unless it has cancel-on-disconnect ([463](../463-zones-in-the-client.md)).

## Test

`MovingTest.sessionsSpreadOutAgainAfterARestart` passes. The pause for `discard` is the disk's own, and has no test.

## Still open

None of these breaks the 2 s by itself.

- A disk mounted with `discard` can pause the venue for 300 ms.
- The first withdrawal after a gap examines every account that the gap could have bankrupted, which takes about 0.1 s for each 100,000. `WorkPerRequestTest.notEvenTheFirstAfterAGapDoes` is expected to fail.
  Its answer depends on the sum of their deficits, so bounding the work means refusing it until ticks have found that sum. Every price voids the sum again, so that would stop all withdrawals for the whole of a crash ([journal 323](../323-single-records-among-a-million-accounts.md)). It was not built.
- Releasing 100,000 stops, or uncrossing as many orders, has raised the p99 at peak to 200 to 250 ms. No one record is at fault, since [the longest takes under 4 ms](../410-follow-up-work.md). The venue lacks the spare time, and a slower pace would make stop-losses later instead. No other pace has been measured.

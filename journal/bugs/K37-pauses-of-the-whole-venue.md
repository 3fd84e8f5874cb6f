# K37: Several things pause the whole venue, and sessions never return to a restarted front end

Status: partly fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

The documents admitted pauses for a withdrawal (160 ms), for `discard` (300 ms) and for a replica's collections (250 ms), and that sessions stay where they have moved to.

## Fix

The withdrawal was [M9](M9-each-withdrawal-visited-every-account.md). One in a fall still took up to 99 ms, and is now answered from bounds ([1820](../1820-a-withdrawal-without-a-stop.md)). That takes 7% of the core's thread in a crash with withdrawals, where it took 17%.
The first search for a book's largest holders no longer visits them all ([1821](../1821-the-largest-holders-by-blocks.md)). Fresh pages are filled ahead for small tables and for the heap ([1822](../1822-fresh-pages.md)). Two replicas no longer collect at the same moment (P13).

The Java library takes a session back to a front end that has been repaired, unless it has cancel-on-disconnect ([463](../463-zones-in-the-client.md)).

## Test

`WorkPerRequestTest.notEvenTheFirstAfterAGapDoes` was expected to fail, and passes. `CoverTest` holds the answers against a visit to every account. `LargestHoldersTest` and `HeapPagesTest` show the other two mends.

`MovingTest.sessionsSpreadOutAgainAfterARestart` passes. The pause for `discard` is the disk's own, and has no test.

## Still open

None of these breaks the 2 s by itself.

- A disk mounted with `discard` can pause the venue for 300 ms.
- A withdrawal can still take longer in [three cases](../../docs/solvency.md#the-cost-of-the-check). After a gap of 8% among 260,000 accounts with two positions each, the longest took 13 to 19 ms.
- A record that cancels 10,000 orders, as when a large maker is disconnected, takes 4 to 8 ms. Its profile is flat, so only a rule with a smaller bound would shorten it, and many makers at once would take as long in all.
- With every risk replica behind, a `Liquidate` that turns to the largest holders has taken 9 ms, and a tick that calls the roll 5 ms.
- An account's index of orders grows in one step. That took 8 to 13 ms at 229,000 orders, and up to 94 ms at 917,000. Giving an account rings at its 32,768th order took 22 to 32 ms. Those figures include fresh pages and uncompiled code.
- The start of a snapshot takes 4.5 ms at the target's size, and 26 ms the first time, on the replica that writes it. A full collection takes 60 to 170 ms.
- Releasing 100,000 stops, or uncrossing as many orders, has raised the p99 at peak to 200 to 250 ms. No one record is at fault, since [the longest takes under 4 ms](../410-follow-up-work.md). The venue lacks the spare time, and a slower pace would make stop-losses later instead. No other pace has been measured.

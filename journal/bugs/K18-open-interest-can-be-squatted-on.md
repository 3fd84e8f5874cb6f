# K18: A hedged pair can fill a book's limit of open interest, and keep others from opening positions

Status: open.

## How it showed

For $37,476 in fees, two accounts took opposite positions as large as the limit. K18's floods are in [M11](M11-requests-walked-every-position.md) and [F13](F13-hang-ups-queued-snapshots.md).
A session that the operator has given no rate limit can also still send useless requests as fast as it could trade; a rate limit ends that.

## Cause

The limit bounds what a gap can cost the fund, and what the amounts can come to. The core cannot tell a hedged pair from two strangers.

## Fix

None has been tried. No money moves, and everybody can still close. The last part of the limit could be kept for small positions, as the last places for orders are, which would make squatting take many accounts.
An operator can list a book with a `maxQuantity` far below its limit, to the same end.

## Test

`OpenInterestTest.othersCanStillOpenAPosition` is expected to fail.

## Cost

None.

## Still open

Two accounts with enough margin can fill a book's limit of open interest for the price of the fees, and others can then close positions there but open none: `OpenInterestTest.othersCanStillOpenAPosition`.

# X31: A disk that was shut out blocked the next start

Status: fixed.

Found by: a review of the limits that the manual admitted.

## How it showed

A sequencer was started on a disk whose records had been given up. The others shut it out, and after a reboot they waited for its answer until it was emptied.

## Cause

A start with no leader needs every member's answer, and members whose histories have forked say nothing after the greeting.

## Fix

The greeting is the answer. If it shows that the peer's present life is on a disk that ends in given-up records, that peer counts as an empty member. A disk with a timeline of its own still stops the start, since it may be the venue's.

## Test

`ReturningDiskTest.oneThatIsShutOutDoesNotKeepTheOthersFromStartingAgain`, and `recovery.pml` with `-DOUTDATED_IS_SILENT`.

## Cost

None.

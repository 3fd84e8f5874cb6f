# TG2: `move-funds` paid twice when it was repeated

Status: fixed, once cluster version 6 is final.

Found by: reading `accounts.md`, at 908eb3d2.

## How it showed

The command could end without an answer. Running it again then moved the money a second time.

## Cause

A move had no name beyond its session's client order ID, which a new command does not know.

## Fix

`MoveFunds` has a reference. Without `--reference` the command makes one of the move's terms, so a bare repeat is safe too.

References are kept with the tags, in a series of their own. Keeping them for good, as deposits' are, would have let any trader fill the venue's room. A number that must rise with each move would have needed no memory, but two programs of one account would have had to agree on it.

## Test

`SubAccountsTest.aMoveWithAReferenceIsMadeOnceWhicheverSessionRepeatsIt`, and the moves in `TagsAndAmendmentsTest`.

## Cost

A script that makes the same move more than once must give each a reference.

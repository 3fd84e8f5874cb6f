# TO5: `resume --all` opened a book that had just been halted

Status: fixed.

Found by: the second outside test of the operator's tools.

## How it showed

`halt` was confirmed while `resume --all` waited for its session, and the book ended up open. `set-limits` likewise put another's limit back, and by reading so did `amend-account` and `amend-session`.

## Cause

Each command read the state, and later sent a request that rested on it with no condition.

## Fix

`set-limits` sends 0 for what stays. From cluster version 5, `resume --all` names the status that it expects, and the two amendments name the terms that stay. On a venue with an earlier version those three commands still send their old requests.

A ceiling can be so high that the largest quantity must fall. `set-limits --max-price` works that quantity out from what it has read, and so undid a lower one that another operator had set meanwhile. From version 5 it sends that quantity with `keepsLowerQuantity`.

## Test

`OverlappingCommandsTest`, and `VenueCommandsTest.setLimitsSendsOnlyWhatItChanges`. `ListingTermsTest.raisingTheCeilingKeepsAQuantityThatAnotherOperatorHasLoweredMeanwhile` has the last case.

# TO5: `resume --all` opened a book that had just been halted

Status: fixed.

Found by: the second outside test of the operator's tools.

## How it showed

`halt` was confirmed while `resume --all` waited for its session, and the book ended up open. `set-limits` likewise put another's limit back, and by reading so did `amend-account` and `amend-session`.

## Cause

Each command read the state, and later sent a request that rested on it with no condition.

## Fix

`set-limits` sends 0 for what stays. From cluster version 5, `resume --all` names the status that it expects, and the two amendments name the terms that stay. On a venue with an earlier version those three commands still send their old requests.

## Test

`OverlappingCommandsTest`, and `VenueCommandsTest.setLimitsSendsOnlyWhatItChanges`.

# UL46: Access that was taken away in lost records can be used before `confirm-access`

Status: open.

Found by: a review of what the manual and the journal admitted.

## How it showed

After a loss of records, a key that was revoked in them can read its account and cancel its orders. An administrator whose password was changed in them can give `confirm-access`.

## Cause

The state after the loss is exactly what it was before the revocation, so nothing in it tells that key or password from a good one.

## Fix

There is none yet, and none has been built. These were weighed:

| Option | Verdict |
|---|---|
| Refuse every trader until access is confirmed | It mends the first part, and breaks promise 187, by which traders can cancel meanwhile. No rule can keep both, since a revoked key and a good one have the same state |
| Let `ConfirmAccess` pass a front end only after a call at its admin port | The old administrator could still open a session of his own, and wait for the true one to confirm. It would also stop every program that confirms through the library |
| Admit no operator's login meanwhile without such a call | That closes the second part. It locks the back office out while staff repeat their revocations through it, so each kind of client needs a way to be vouched for. It is the one to build |

With two sites a promotion now loses no record by default, so it takes a restore, an override or an accepted loss.

## Test

`HoldsTest.butNotByAKeyThatWasRevokedInTheLostRecords` is expected to fail. The second part has none.

# UL46: Access that was taken away in lost records can be used before `confirm-access`

Status: open.

Found by: a review of what the manual and the journal admitted.

## How it showed

After a loss of records, a key that was revoked in them can read its account and cancel its orders. An administrator whose password was changed in them can give `confirm-access`.

## Cause

The state after the loss is exactly what it was before the revocation, so nothing in it tells that key or password from a good one.

## Fix

There is none yet, and none was tried. Refusing every trader until access is confirmed would mend the first part, but promise 187 has the books take cancels meanwhile. The second part needs the confirmation to come from outside the lost state, such as an operator's key at an admin port, which is a new record of the core.

## Test

None.

## Cost

None.

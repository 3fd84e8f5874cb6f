# S9, K19: all keys and authorities expired on one day, with no warning and no way to renew them

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

`status` said that all was ready 9 s before the certificates ended. Afterwards nobody could connect, and `meridian keys` made nothing.

## Cause

`keys` compared only host names, nothing reported a certificate's end, and a node read its keys once.

## Fix

`keys` renews whatever ends within 90 days. Authorities last 20 years. Nodes follow their files (`NodeKeys`), so a renewal needs no restart, and files that do not belong together leave the old keys in use.
The gauge `keys_expire_in_seconds` feeds a warning in `status` and an alert at 45 days, and a page at 7. docs/runbooks/keys.md has the steps.

## Test

`KeyChangeTest.keysNearTheirEndAreWarnedOfAndRenewed` and `aKeyThatIsHalfCopiedLeavesTheOldOneInUse`, and a story in `alerts.test.yml`. `S9-keys-expire-unannounced` says gone.

## Cost

A node with keys has one more thread, which reads five or six small files twice a second.

# UG1: Keys were signed with another authority's key

Status: fixed.

Found by: the outside test of upgrades and keys, at a01667e2.

## How it showed

A second copy of the keys had been given the new authorities' certificates, but not their private keys. `meridian keys` succeeded there, the nodes took what it made, and no new connection worked. Run beside the right key, it then made nothing.

## Cause

The command and the nodes compared the issuer's name, and never checked a signature.

## Fix

`meridian keys` refuses a private key that is not its authority's. It makes again any certificate whose signature is wrong, and retires no authority until it has. A running node does not take such a certificate.
That costs a node one more check of a signature when it reads its keys.

## Test

The three cases of `AuthorityKeyTest`, which were seen to fail without the fix.

# S10: after a new authority was made, `keys` left every key as it was, and the change could not be rolled

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

`keys` said "Made 0 keys", and all 12 certificates failed against the new authority.

## Cause

Nothing checked who had signed a certificate, and a node could trust only one authority.

## Fix

`keys` makes again whatever the newest authority did not sign. An authority's file may list two, so the change has three steps: `--new-authority`, `keys`, `--retire-authority`.
After the last, nearly every open link is one that an old key made. Ending them together would cost every client its connection, so each thread dials its own again, one at a time (`RetiredLinks`).

## Test

`KeyChangeTest.aNewAuthorityMakesEveryKeyAgain` and `tradingGoesOnWhileANodesKeysAreRevokedAndTheAuthoritiesAreReplaced`. `S10-new-authority-makes-no-keys` says gone.
In the second of those tests, a trader that trusts only the old authority keeps one connection through the revocation and all three steps, and has every one of a stream of orders accepted.
That needs two gateway replicas, as any venue has that is to survive the loss of one. With one, the desk misses output while it dials again, and sends its clients away. The test fails if all links are ended at once. New connections trade at each step too.
The three steps were also taken on 12 processes with simulated traders. No front end missed output or sent a client away, and the last step caused one election.

## Cost

The last step may cause an election. A link that was open under a retired authority lasts up to 8 s longer. Clients need the new `nodes.pem` before the second step.

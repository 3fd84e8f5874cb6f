# 801: A secret in the passwords' hashes

## The problem

Whoever steals a backup can guess at traders' passwords with one SHA-256 for each guess ([X34](bugs/X34-backups-hold-quick-hashes.md)). Slower hashes at the replicas were timed, and cost too much in a failover.
This page weighs the other designs. None of them has been built.

## The options

| Option | What it gives | What it costs |
|---|---|---|
| The front end works out the slow hash, and replicas check a quick hash of that | Guesses at a backup become 17,000 times dearer | The work only moves. At 2.2 ms each, 16,000 sessions that fail over need 35 s of processor time, and any stranger can ask for that work |
| The client works it out | The same, with no work for the venue | Stock clients send the password itself, and could carry only ten characters of the result, which a thief would guess at instead |
| The hash is an HMAC under a secret that no backup holds | A backup is useless for guessing, and a check stays quick | See below |
| Backups are encrypted | The same for a backup, old hashes included, but nothing for a node's directory | Losing the key loses the venue, and not only its passwords |

## What the secret would need

- Every replica that checks logins needs it, at both sites, and so does whoever opens a session. It cannot be the tickets' secret, which is replaced with the keys.
- A replica that lacks it, or has another, must decline to judge. So each credential must name its secret.
- Release 0.4.0 cannot check such a hash, so none may be written until version 5 is final.
- Stored hashes stay quick until their passwords are changed, because the sequence cannot be rewritten. So do those that programs make with `Credential.of`.
- A restore needs the secret, as the web already needs `api-keys.master`. Without it, every trader is locked out until it has been given a new password, while its orders and positions stay open. Operators would keep their slow hashes, so that they could do that.

## The decision

The HMAC is the design to build. It was left out because it adds a file whose loss locks every trader out after a disaster, and restores, promotions and rolls would all have to be tried with that file missing or wrong.
X34 stays open. Meanwhile a password that the commands have made takes about 6 × 10^17 guesses.

# X34: Backups and nodes' directories hold quick hashes of traders' passwords

Status: open.

Found by: a reading of the manual.

## How it showed

Whoever steals one can guess at a weak password offline. Nodes of one user can also read each other's keys.

## Cause

Backups are not encrypted, and a trader's hash is made to be checked quickly.

## Attempt

A slower hash was timed, on one processor after a warm-up. A replica has to check every session of a lost front end within about a second, beside its orders.

| Hash | One check | 16,000 | 60,000 |
|---|---|---|---|
| SHA-256, as now | 0.13 µs | 2 ms | 8 ms |
| PBKDF2, 100 rounds | 24 µs | 0.4 s | 1.5 s |
| PBKDF2, 1,000 rounds | 225 µs | 3.6 s | 13 s |
| PBKDF2, 10,000 rounds, as for operators | 2.2 ms | 35 s | 131 s |

Even the first would use up much of a failover's time, and would not save a weak password. These were weighed too:

| Option | Why not |
|---|---|
| Keep a quick hash in memory once the password has been seen | A failover takes sessions to replicas that have never seen them, and so does every roll |
| Slow hashes for Clearing sessions and price feeds alone | A role works them out one at a time, so guesses at 256 such sessions would keep an operator's first login waiting for seconds |
| Mix in a secret that only the keys' directory holds, or encrypt the files with one | A backup has no key, so that a venue can be restored with new ones. Losing the site would then lock every trader out. Hashes that are stored already would stay as they are |
| Longer passwords | SoupBinTCP carries ten characters |

[Journal 801](../801-a-secret-in-the-passwords-hashes.md) works out what such a secret would need. It has not been built.

Passwords that the commands make have 60 random bits and a salt each, so one of them takes about 6 × 10^17 guesses.

## Test

`CredentialTest.aThiefCannotTestAGuessAtATradersPasswordWithOneHash` is expected to fail.

# 420: An API key is a session

## The problem

The web API signs requests with a secret, which any of several front ends must be able to check. A secret in the sequence would be in every replica, snapshot and backup.

## Options

| | |
|---|---|
| A table of keys, and a front end that sends requests on their behalf | It needs a second kind of numbering, allowance and revoking, and a front end that the core trusts with every account |
| A session with a generation and no credential, as in [325](325-rules-for-stops-quotes-and-auctions.md) | Every check of a login, at four kinds of port, would need a second way in |
| **A session whose password derives from its secret** | Chosen. No front end or login changed. The core gained a flag and a number |

325 derived the secret from the session's ID and a generation. After a restore from a backup the same ID can be opened again for another account, and the old secret would open it. So a key has a random number instead.

A session has one login for orders at a time, so two web front ends that trade for one key take turns. That is harmless because any session of an account can find, cancel and replace any of its orders.

## What failed

- A key first took the next session ID. In the first test on a cluster, the next `open-session` then failed with `AlreadyExists`. Keys now begin at 10,001.
- `readOnly` and `keyNonce` were first read as one appended field. The reference model found that a request which ended between them opened a session that could trade.

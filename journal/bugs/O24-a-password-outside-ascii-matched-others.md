# O24: A password with letters outside ASCII matched any other of its length

Status: fixed.

Found by: a model's test of the clients, on real processes.

## How it showed

An operator's program opened a session with a password of six Cyrillic letters. Any other six then logged in, and so did `??????`. The commands generate their passwords, and were not affected.

## Cause

The hash and the Login Request both turn each such letter into `?`, and nothing refused one.

## Fix

`Credential` and `SessionConfig` refuse a password that is not printable ASCII, or has a space at either end. Such a password matches no credential. One that was made before still stands for its question marks, so change that password.

A later test found that over FIX a byte above 127 still matched a question mark, which it became on its way to the replica. It now stays unprintable (`LoginClaim`).

## Test

`CredentialTest`, whose two cases failed before, as did `LoginClaimTest`.

## Cost

None.

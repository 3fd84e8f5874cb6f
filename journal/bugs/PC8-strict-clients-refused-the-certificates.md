# PC8: Strict TLS clients refused the venue's certificates

Status: fixed.

Found by: a model's test against the specifications.

## How it showed

Python 3.13 and `openssl s_client -x509_strict` ended the handshake with "Missing Authority Key Identifier".

## Cause

`Authority` added neither of the key identifiers that RFC 5280 requires.

## Fix

Every certificate has both. `meridian keys` adds them to an existing authority without changing its key, and renews the keys that lack them ([940](../940-key-identifiers-without-a-new-authority.md)).

## Test

`OrdinaryCertificatesTest`.

## Cost

About 65 bytes in each handshake.

# U2: A reference with a blank before or after it paid again

Status: fixed.

Found by: a trial of a8213a42 as a new user.

## How it showed

`deposit --reference 'WIRE 77 '` credited the account a second time.

## Cause

Clients hashed the text, so the core saw an unrelated number. The same went for `wire 77`, `WIRE  77`, and `077` after `77`.

## Fix

Transfers can carry the text, and the command line and the library send it. The core refuses one with a blank at either end or with any byte that is not printable ASCII. It also refuses a transfer whose contents are the same as an earlier one's and whose text only looks different. Nothing is trimmed or folded, since every text must keep the number that it had. See [journal 235](../235-what-makes-two-transfers-the-same.md).

## Test

`TransfersTest.aReferenceWithAnythingUnseenIsRefused` and `theSameTransferUnderAReferenceThatLooksTheSameIsRefused` failed without the fix. `ReferencesTest` covers the library.

## Cost

A transfer with a text takes 96 more bytes for good, and three units of its session's allowance instead of one.

## Limit

The venue cannot check a text that it is not sent: one that a client of a8213a42 has hashed, one of over 128 characters, or one from before a migration.

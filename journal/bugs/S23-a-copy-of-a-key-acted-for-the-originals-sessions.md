# S23: a copy of a running front end's key could act as any session that had logged in there, the operator's too

Status: partly fixed.

## How it showed

By reading, and then in a test. With the key of the front end at which the operator was logged in, and no password, another process had a deposit of hers sequenced.
The tests of [S5](S5-a-front-ends-key-ruled-the-venue.md) had all used the key of a front end that was not running.

## Cause

Numbering took a session's requests from any submitter of the node that had logged it in. A submitter's ID could also be worked out from the token of any login, which every desk hears.

## Fix

A login is held by the submitter that wrote it. In a cluster with keys, a submitter's ID is 53 random bits, which only it and the sequencers know.
A login that `put-back` returns to the sequence has lost its submitter, and is held by its node until the session next logs in.

Reading is not shut. A replica must send two links of one desk the same responses, and decides that from the sequence, where nothing tells two holders of a key apart.
The login's token was the place for a secret, but clients and other desks see it, and it has only 32 bits to spare. Showing each password on each link, as clearing front ends do,
would have a desk show thousands before a new replica was of any use, within the half second that it waits for one.

By reading, a copy can also announce itself so often that gateway replicas never see the original's announcement. They then take the original for dead and log its sessions out. The event `twin` does not tell of that.

## Test

`StolenKeyTest.aSessionThatAnotherProcessHoldsCanBeNeitherUsedNorEnded` and `NumberingTest.aLoginIsHeldByItsSubmitterAndByNoOtherOfThatNode`. There is no reproduction.

## Cost

Sequencers' checkpoints have format 2, with 8 bytes more for each session and submitter.

## Still open

Until it is revoked, a copy of a running front end's key can read the responses of the sessions that have logged in at that front end, though it cannot send their requests. It may also be able to have them logged out, which no test shows yet:
`StolenTicketTest.aCopyOfAKeyReadsNoResponsesOfSessionsThatLoggedInAtTheOriginal`.

# S23: a copy of a running front end's key could act as any session that had logged in there, the operator's too

Status: partly fixed.

Found by: a reviewer of the fix for S5, by reading.

## How it showed

By reading, and then in a test. With the key of the front end at which the operator was logged in, and no password, another process had a deposit of hers sequenced.
The tests of [S5](S5-a-front-ends-key-ruled-the-venue.md) had all used the key of a front end that was not running.

## Cause

Numbering took a session's requests from any submitter of the node that had logged it in. A submitter's ID could also be worked out from the token of any login, which every desk hears.

## Fix

A login is held by the submitter that wrote it. In a cluster with keys, a submitter's ID is 53 random bits, which only it and the sequencers know.
A login that `put-back` returns to the sequence has lost its submitter, and is held by its node until the session next logs in.

A review found that a copy could still have those sessions logged out, and their orders cancelled. Gateway replicas looked now and then at a node's newest announcement, and the copy hid the original's behind its own.
Each core now notes the last eight starts of each node, outside its state (`RecentStarts`). While a node announces more than that, none of its sessions is logged out.

Any front end's key could also keep a dead one's orders from being cancelled. Each start that fell silent began the sweep for sessions afresh, so with ever new starts it never reached the low IDs. A sweep is now finished before the next begins.

## What is left

Reading is not shut, and no fix has been built. It is hard, not impossible. A replica decides from the sequence where a session's responses go, and nothing there tells two holders of a key apart. There are two ways.

- Each start of a front end makes a secret, and its logins and announcements carry a hash of it, which the core keeps. A link shows the secret when it greets. The incarnation cannot be that hash, since 32 bits can be searched in minutes.
  So this changes the rules, the state and the reference model. If the leader also asked for the secret with each announcement, the copy could no longer pass for a dead original.
- A desk shows each new link the tickets of its logins, which only it has. Its two links may then differ, so responses would have to be merged by number, as firms' reports are, on the path of every order.

The first is the better.

## Test

`StolenKeyTest.aSessionThatAnotherProcessHoldsCanBeNeitherUsedNorEnded`, `NumberingTest.aLoginIsHeldByItsSubmitterAndByNoOtherOfThatNode`, `FrontEndFaultTest.aCopyOfItsKeyCannotHaveAFrontEndTakenForDead`
and `anotherFrontEndsKeyCannotKeepADeadOnesOrdersFromBeingCancelled`. There is no reproduction.

## Cost

Sequencers' checkpoints have format 2, with 8 bytes more for each session and submitter. A flood of new starts puts off the cancelling of that front end's orders until it ends, as announcing the dead start always could.

## Still open

Until it is revoked, a copy of a running front end's key can read the responses of the sessions that have logged in at that front end, and can keep their orders from being cancelled when it dies. It can neither send their requests nor log them out:
`StolenTicketTest.aCopyOfAKeyReadsNoResponsesOfSessionsThatLoggedInAtTheOriginal` and `FrontEndFaultTest.norCanItHaveOneTakenForAlive`.

# S23: a copy of a running front end's key could act as any session that had logged in there, the operator's too

Status: fixed.

Found by: a model's review of the fix for S5, by reading.

## How it showed

By reading, and then in a test. With the key of the front end at which the operator was logged in, and no password, another process had a deposit of hers sequenced.
The tests of [S5](S5-a-front-ends-key-ruled-the-venue.md) had all used the key of a front end that was not running.

## Cause

Numbering took a session's requests from any submitter of the node that had logged it in. A submitter's ID could also be worked out from the token of any login, which every desk hears.

## Fix

A login is held by the submitter that wrote it. In a cluster with keys, a submitter's ID is 53 random bits, which only it and the sequencers know.
A login that `put-back` returns to the sequence has lost its submitter, and is held by its node until the session next logs in.

A review found that a copy could still have those sessions logged out, and their orders cancelled. Gateway replicas looked now and then at a node's newest announcement, and the copy hid the original's behind its own.
Each core now notes, outside its state, when each start that holds a login was last heard (`RecentStarts`). At first it noted the last eight starts, and a flood of new ones put off the cancelling of orders.

Any front end's key could also keep a dead one's orders from being cancelled. Each start that fell silent began the sweep for sessions afresh, so with ever new starts it never reached the low IDs. A sweep is now finished before the next begins.

A copy could also read the responses of the original's sessions, and announce the original after its death, since a start was named by its incarnation, which is in every token.
A start now names itself in the sequence by a random secret, which no front end can read there. Its links show the secret when they greet, and responses and replays go only to a link that has shown the one in the session's login.
Since every desk hears `LoggedIn`, the gateway role learns a login's secret from a message that never leaves the replica (`LoginMadeBy`).

The secret has the 31 bits that the state has room for, so neither rules nor snapshots change. Nothing that a front end sees is derived from it, so it can only be guessed at, and a replica takes one new secret a second from each key (`Greetings`).
With three replicas a search takes 11 years on average, and raises `key_refused` if it is hurried. A guess in an announcement is not limited, but tells the guesser nothing, and must be right within the 3 s.

## Test

`StolenKeyTest.aSessionThatAnotherProcessHoldsCanBeNeitherUsedNorEnded`, `NumberingTest.aLoginIsHeldByItsSubmitterAndByNoOtherOfThatNode`, `FrontEndFaultTest.aCopyOfItsKeyCannotHaveAFrontEndTakenForDead`
and `anotherFrontEndsKeyCannotKeepADeadOnesOrdersFromBeingCancelled`. For the secret, `StolenTicketTest.aCopyOfAKeyReadsNoResponsesOfSessionsThatLoggedInAtTheOriginal` and `norDoesItHearThemLive`, and three cases of `FrontEndFaultTest`
from `norCanItHaveOneTakenForAlive` on. All five failed without it. There is no reproduction.

## Cost

Sequencers' checkpoints have format 2, with 8 bytes more for each session and submitter. A greeting has one more field, and each login puts one more message in the gateway role's ring.
A copy that keeps guessing can keep the original from making new links to the replicas, as it always could by taking all of a port's links. A front end of an earlier build has no secret, and no protection.

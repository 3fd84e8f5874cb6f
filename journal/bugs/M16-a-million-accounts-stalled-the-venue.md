# M16: Among a million accounts, liquidations and withdrawals stopped the venue

Status: fixed.

Found by: `workloads/liquidations.toml`, at 3b7a5998, and by timing single records.

## How it showed

In a wave of liquidations no order had its outcome for 36 s. In a falling market, the first withdrawal after each 1% took 110 ms.

## Cause

Risk replicas that were behind had every core check every account, and each search for a side's largest holders visited every account ([320](../320-the-core-calls-its-own-roll.md)).
So did the cover, whenever the marks had drifted by 2%, and the drift counted a move of all books once for each ([323](../323-single-records-among-a-million-accounts.md)).

## Fix

The core calls the roll at its own pace, and keeps a bit for each holder. The cover has a limit for each account, and the drift counts such a move once.

## Test

`LargestHoldersTest.butDoesNothingWhileAnyRiskReplicaIsPrompt` and `rollCallsLookAtEachAccountFourTimesASecondHoweverManyThereAre` state the new rule. `WorkPerRequestTest.norOneInAFallThatBankruptsNobody` fails with the old laps.
No test counts the accounts that a search for holders reads; [an experiment](../../experiments/million-accounts) times it.

## Cost

A slab of 128 KB for each perpetual, and 8 bytes for each account. Each tick examines up to 8,000 accounts and positions.

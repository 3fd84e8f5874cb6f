# S39: After `change-password`, failovers were late and a stranger could hold up every login

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

With 521 such sessions, a failover after a roll of the witnesses took up to 3.8 s. And guesses at 100 of them kept everybody from logging in, the operator too.

## Cause

The command could not tell a session's kind, and so gave each an operator's slow hash. A replica works those out one at a time, about 140 a second, and a login holds a place at its front end while it waits.

## Fix

The command asks for the kind with the new `SessionQuery`, and only an operator gets the slow hash, as from `open-session`. If no query is answered it still changes the password, with the slow hash, and says so.
A program that gives many clients slow hashes of its own making brings the trouble back.

## Test

`VenueCommandsTest.onlyAnOperatorsNewPasswordGetsASlowHash`, seen to fail first, and `onlyAnOperatorIsToldASessionsKind`.

## Cost

Two new messages. `change-password` makes one more login and a query, and waits 10 s longer while no query is answered.

## Review

A later test found that the command now crashed in a cluster with no front end for queries. That counts as no answer: `MaintenanceTest.aPasswordCanBeChangedAlthoughTheClusterHasNoFrontEndForQueries` failed first.

## The last part

While no query is answered, the command now asks the replicas' admin ports for the kind. `MaintenanceTest.aTradersNewPasswordGetsNoSlowHashAlthoughNoQueryIsAnswered` failed before.
Only somebody who reaches neither still gives the slow hash, and is told so.

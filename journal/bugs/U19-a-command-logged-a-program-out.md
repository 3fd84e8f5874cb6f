# U19: A staff command logged the custody program out

Status: fixed.

Found by: trying the venue as a new user would.

## How it showed

A program that booked deposits in session 1 stopped with "another client has used client order ID" when somebody ran a command, which uses session 1 by default.
`list-instrument --help` also left out that `--impact-notional` is only one of two thresholds.

## Cause

The newest login to a session wins, and a command logged in without looking.

## Fix

`SessionReport` says whether a session is logged in. A command asks before it logs in, waits up to 3 s for the session to be free, and otherwise stops and names `--as` and `--take-over`.
If no answer comes within 2 s it goes ahead, because a halt must not depend on the risk replicas.

## Test

`VenueCommandsTest.aCommandDoesNotLogOutAProgramThatUsesItsSession`.
[Journal 470](../470-taking-thirteen-fixes-out-again.md) has the failure without the fix.

## Cost

One query for each login of a command. The look and the login are two steps, so a program that logs in between them is still logged out.

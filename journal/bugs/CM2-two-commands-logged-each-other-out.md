# CM2: Two commands at once logged each other out

Status: partly fixed. Commands on different machines can still collide.

Found by: the outside test of the operator's tools.

## How it showed

Of 32 cashier's commands that shared a session, at least three were logged out by another. They did not say that their request might have executed.

## Cause

A command asks whether its session is free, and then logs in. Two can both be told that it is.

## Fix

Commands that share a file of passwords take turns, by a lock on one byte for each session. One that makes a single request holds it until it has logged out, and any other until it has logged in.
A command whose session ends now says that its request may have executed.

Commands on different machines can still collide. Only a login that the core refuses while the session is in use would prevent that. It would be a new kind of login in the protocol, and has not been built.

## Test

`SharedSessionTest`. Its `soDoThoseOfTwoMachines` is expected to fail.

## Cost

A command waits up to 10 s for one that is frozen, unless it has `--take-over`.

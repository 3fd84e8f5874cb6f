# CM2: Two commands at once logged each other out

Status: fixed.

Found by: the outside test of the operator's tools.

## How it showed

Of 32 cashier's commands that shared a session, at least three were logged out by another. They did not say that their request might have executed.

## Cause

A command asks whether its session is free, and then logs in. Two can both be told that it is.

## Fix

Commands that share a file of passwords take turns, by a lock on one byte for each session. One that makes a single request holds it until it has logged out, and any other until it has logged in.
A command whose session ends now says that its request may have executed.

The holder of that lock also takes its machine's turn at the first sequencer's admin port, or at the second's if the first is silent. The turn lapses after 10 s.
A command that cannot ask goes on without it, because a halt must not depend on an admin port. It is then like any other client of the session, which a later login ends.

Two other ways were thought through, and not built. A login that is refused while the session is in use would need the sequencers to know what only the core knows. And a command that logged in again and resent by itself would be a second protocol for executing once.

## Test

`SharedSessionTest`.

## Cost

A command waits up to 10 s for one that is frozen, or was killed on another machine, unless it has `--take-over`. Each login makes two more requests to an admin port, and waits half a second for each of the first two sequencers that is silent.

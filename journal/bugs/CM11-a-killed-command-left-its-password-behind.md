# CM11: A killed command left a session with a password that no command knew

Status: fixed.

Found by: the table of faults of the operator's commands ([770](../770-two-tables-of-faults.md)).

## How it showed

`open-session` was killed after its request. A repeat said `AlreadyExists`, and nobody could log in. An operator whose own `change-password` was killed was locked out.

## Cause

The requested password was in the file only as a comment, which had to be found by hand.

## Fix

A repeat first tries the requested passwords whose outcome nobody has heard, and keeps the one that works. The first fix did so too late for an operator's own password, which the table also found. A password is now also saved before the command logs out, so that two commands save theirs in order.
`open-session --roles` cannot know whether a session is its own, so its repeat names the two commands that finish it.

## Test

`CommandFaultsTest`.

## Cost

The file of passwords gets a comment for each refused request.

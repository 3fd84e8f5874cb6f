# RC6: An order gets `DeadlinePassed` before its deadline

Status: open.

Found by: the check of recorded requests, at 24bad843.

## How it showed

A session resumed for the first time in a new timeline, and at once sent a new order with a deadline 5 s ahead. That was rejected with `DeadlinePassed`.

## Cause

For a second after such a login, `ResentRequests` takes an order for old unless its deadline is 1.5 s after some moment since the login.

## Fix

There is none yet. These were reasoned through, and not built:

- *Accept it.* Suppose that venue time has missed an outage, and a client made an order 3.5 s into it, with the usual deadline. Resent unmarked, that has the same bytes after the same login. It could be any age, and would execute.
- *Trust a client that names its timeline to mark its old orders.* The manual promises the guard to every client that fails to, so such a program would begin to have late orders executed.
- *Drop the guard when venue time has missed nothing.* Only wall clocks say so, and they are what the guard doubts.
- *Give another reason.* A front end can cause only `Overloaded`, which is no truer. A reason of its own needs a new value in the schema and the core, and clients that know it. That is the sound way left.

The order is rejected and never executes. Send it again after a second, or use the deadline of 1.5 s that the manual gives, or 0.

## Test

`TimelineTest.soIsOneWithAnUnusualDeadline` in `frontend/orders` is expected to fail.

## Cost

None.

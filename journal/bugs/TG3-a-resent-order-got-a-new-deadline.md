# TG3: A resent order without a deadline could execute at any age

Status: partly fixed. What is left has the very bytes of a program that connects for each order.

Found by: reading `protocol.md`, at 908eb3d2.

## How it showed

A binary client sent an order with a deadline of 0, lost its connection, and much later sent the order again as the manual says. It executed.

## Cause

The front end gave such an order a deadline of 1.5 s after it had read it, at each resend anew.

## Fix

In the first second after a login that resumes an earlier timeline, an order without a deadline is given one that has passed. So none outlives a restart of the venue.

Once version 6 is final, the venue also knows how each connection ended. If the client closed it with nothing left at the front end, the logout record carries a `HangUp`. After any other end the next `LoggedIn` has `afterCut`, and for a second an order without a deadline counts as sent when the session was last up to date (`LastOrders`). [Journal 1000](../1000-the-age-of-a-resent-order.md) has the options.

That second begins with the login's first request, and not with its `LoggedIn`, so a resend is caught however late it comes. A login that has sent nothing stays cut, even if it then hangs up.

A front end that has stood still for half a second also dates what it reads next from before that. Such an order had executed 7 s after it was sent, when all nodes were paused together.

## What failed

The rule was also built for a login that asks for response 0. It then rejected the first orders of every program without deadlines that is restarted after a crash of its own or of the venue, although such a login resumes nothing. `ResentOrdersTest.aRestartedProgramThatAsksForNoOldResponseTradesAtOnce` failed, and it was taken out.

That rule was first built for every login that resumes, since resends come first and at once. A tester then showed that a program which connects for each order, and sets no deadline, never traded again: ten orders of ten were rejected, and 0.5.0 took them all (TA4). Its new order has the very bytes of a resent one.

At first every end of a link counted as a hang-up. A tester showed that an order which was lost to a wrong sum or a reset then executed 5 s old (TT1). Now a link has the reason `HUNG_UP` only if its peer closed it in good order and every byte was delivered.

Requiring a deadline would stop the same program, and the released manual allows 0.

## Still open

Two resends still get a fresh deadline. Each sends the same bytes at the same times as a program that the released manual allows, so only refusing a deadline of 0 would stop them.

| The resend | The program that it looks like |
|---|---|
| A proxy swallowed the order, and then closed its connection to the venue | One that connects for each order |
| Its login asks for response 0 | One that has been restarted, and trades at once |

From reading: the last order's time is when it was sequenced, which can be 1.5 s after it was sent. A resend behind such an order can then be 3 s old.

## Test

`TimelineTest.anOrderWithoutADeadlineDoesNotOutliveItsTimeline` in `frontend/orders`. `ResentOrdersTest` has a move, an outage and a second cut, and the program that connects for each order. Its `anOrderThatAProxySwallowedBeforeItHungUpGetsNoFreshDeadline` is expected to fail.

## Cost

A client that sets no deadlines has its new orders rejected too, for a second from its first request in a new timeline. The same holds after a broken connection, from 1.5 s after its last order. Both libraries set them.

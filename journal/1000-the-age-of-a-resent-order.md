# 1000: The age of a resent order

## The problem

A binary order shows its age only if its deadline is 1.5 s after it was made. With a deadline of 0 ([TG3](bugs/TG3-a-resent-order-got-a-new-deadline.md)) or a long one ([RC6](bugs/RC6-deadline-passed-before-the-deadline.md)), a resend has the bytes of a new order.
[Journal 802](802-answers-that-depend-on-what-the-venue-cannot-see.md) concluded that nothing could be done. It compared only what follows the login, but the venue has also seen what came before.

## A deadline of 0

| Option | Verdict |
|---|---|
| Refuse a deadline of 0 | The only whole fix. It stops every program that uses what the released manual allows |
| Reject such orders after every login that resumes | Tried earlier. A program that connects for each order never traded |
| Count the order as read when the earlier connection ended | In an outage the logout is itself sequenced late, so the order would execute a minute old |
| Keep the time of each session's last order in the core | The session's row is one cache line, and a write to the login's row would cost every order a miss |
| Let the gateway replica say how the connection ended | Its verdict can come before the old connection's logout, so a quick reconnection would be refused by chance |
| **One bit in the core, and the time at the gateway replica** | Chosen. The bit is exact, and is written only at a login or a logout. A replica that has forgotten the time errs towards a rejection |

The time is that of an accepted order, and not of any outcome, since a cancel can wait through an outage and then succeed.

## A long deadline

Rejecting every doubted order would bring back the first half of RC6, in which a new order was refused. So we had the core note the longest lifetime of each session, and take a doubted order to have been made that long before its deadline.
The latest or the shortest lifetime would be too low whenever an order had been sequenced late, and would let old orders through. That worked for a program with one steady lifetime, and commit 49232d7a2 has the code and its test.

**We took it out again.** A client that marks its resends, has none to mark and mixes lifetimes had new orders refused for a second after a restart, which promise 86 forbids. Any rule that refuses more of these bytes refuses some such client.
And the bug stayed for every lifetime that a session had not used before. Neither change was timed.

# 802: Answers that depend on what the venue cannot see

## The problem

Several open bugs rested on the claim that no fix can exist. Such a claim had been wrong for [BC1](800-testing-the-engine-behind-a-doubtful-reset.md), because it looked only at what the client sends unasked.
So each was examined again, and had to meet three conditions.

1. There are two histories whose clients both follow the manual, and the promises demand different answers in them.
2. The venue receives the same bytes in both, at the same times, so no state of its own can differ.
3. Nothing that the venue could say makes those two clients reply differently.

Then every venue gives a wrong answer in one of the two, and can only choose which.

## The cases

| Bug | One history | The other | Why asking does not help |
|---|---|---|---|
| [X11](bugs/X11-a-client-without-a-timeline-is-told-of-a-loss.md) | A loss keeps 10 responses. A program reads the new 11 to 15, and resumes at 16 with a blank name | That program stops, and another of the session, which had read the lost 11 to 15, resumes at 16 | SoupBinTCP has no question for a client, and this one keeps only a count |
| [BK10](bugs/BK10-a-second-loss-refused-the-way-back.md) | The first of those resumes at 16 after a second loss, which keeps 15 | The second does | The same |
| [X17](bugs/X17-like-orders-in-one-millisecond.md) | A program signs two like orders in one millisecond | It signs one, and a proxy sends that twice | A request has one answer, and ccxt does not sign again by itself. The refusal already tells a true sender to do so |
| [F3](bugs/F3-a-rejected-report-was-lost.md) | An engine takes a report, and two heartbeats are lost | It rejects the report, and the Reject and a Logout are lost | Both engines gap-fill those numbers, as `LostRejectTest` shows |
| [R3](bugs/R3-a-wrong-fill-from-the-archive.md) | A fill reaches a stock client whole | A bit of it flips after the venue's last check | The client acts on the packet at once, and sends nothing that depends on its content |
| [RC6](bugs/RC6-deadline-passed-before-the-deadline.md) | An order with a long deadline never reached the venue, and is resent unmarked in a new timeline | A client that marks its resends has none, and makes a new order with that deadline | A client of the released protocol answers no question |
| [TC4](bugs/TC4-recovery-went-on-across-lost-history.md) | A program voids the lost reports, fetches the new ones, and later goes on from 16 | It stops, and another with the same SenderCompID, which holds the lost ones, goes on from 16 | Both obey a notice in the same way, so the first would void reports that stand at every Logon |
| [K17](bugs/K17-strangers-displaced-honest-logins.md) | The port is full of silent connections from one address, and the first is the owner's | Another is hers | A stranger can answer whatever the owner can before her password has come |

## What was weighed besides

**Numbers that are never used twice** would break the second condition for X11, BK10 and TC4. But responses and reports are promised to have no gaps, and clients count them.
The gap could be filled with empty messages instead. It would have to be longer than any lost history, which the restored venue does not know, and which a site that is cut off goes on lengthening.

**RC6 has both choices in the tests.** `TimelineTest` accepts both orders under version 5, and `TimelineBeforeVersionFiveTest` rejects both under the older rules. The two halves of the promise contradict each other for these clients.
Version 5 stays, because the resent order then executes only within the deadline that its client gave it, by a time that a majority of clocks has measured.

**The source address** would tell two programs apart in some cases of X11 and TC4. It fails for two on one machine or behind one gateway, and it wrongs a single program whose address changes.

**[RC7](bugs/RC7-a-resend-after-two-minutes-filled-again.md)** is a matter of counting. A state of b bits has at most 2^b values, and more sets of tags than that can have been used, so two sets share a state. A tag that is in only one of them gets the wrong answer for the other.
The SQL history has every tag, but it is optional and lags, and orders must be taken while it is down.

## The result

BC1 failed the third condition, so its engine is now asked. The others stay open, each with the choice that its page describes.

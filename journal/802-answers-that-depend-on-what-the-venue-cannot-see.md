# 802: Answers that depend on what the venue cannot see

## The problem

Several open bugs rested on the claim that no fix can exist. Such a claim had been wrong for [BC1](800-testing-the-engine-behind-a-doubtful-reset.md), because it looked only at what the client sends unasked.
So each was examined again, against three conditions. [A second reading](#a-second-reading) says which cases meet them all.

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

## A second reading

A later review checked each case except K17 against the three conditions and the manual. Only three meet all of them.

| Bug | What is shown |
|---|---|
| X11, BK10 | No fix can exist while a session's numbers have no gaps and two programs may use it in turn |
| X17 | No fix can exist while a replay must be refused |
| RC6 | The first condition fails, because the manual says to mark such a resend. The other two hold, so the careless client can be protected only by refusing orders of the careful one |
| TC4 | The first condition fails too, because the manual says to give each program its own SenderCompID. No venue can tell two programs with one name apart |
| F3 | The first condition fails. A firm must drop duplicates anyway, so a repeat would be a right answer in both histories, and a fix can exist |
| R3 | The venue cannot protect such a client, but it could refuse it. That would shut out every stock client that the released manual allows on loopback or behind a proxy |
| RC7 | The count holds only for a state of bounded size that never refuses a new tag. An index of all tags on every replica's disk would mend it, until those disks were full |

For F3, the venue would repeat reports whenever an engine gap-fills numbers that the venue has not seen. An engine does not say how far it has read, and may reject any report of a resend, so nothing now bounds how many.
The core would have to keep a receipt for each session, and most failovers would repeat everything since that. It has not been built, because a firm already finds the hole by its report numbers and can fetch the report.

## The result

BC1 failed the third condition, so its engine is now asked. The others stay open. F3, R3 and RC7 do so by choice, for the costs above.

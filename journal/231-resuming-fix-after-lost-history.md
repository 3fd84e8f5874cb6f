# 231: Resuming a FIX session after lost history

## Problem

FIX has no field for a timeline, and most engines do not say in their Logon which number they expect. So the venue could not refuse one that had heard of records since given up ([U13](bugs/U13-an-engine-resumed-across-lost-history.md)).

## Options

| Option | Result |
|---|---|
| Demand NextExpectedMsgSeqNum | It breaks engines that follow the released documents |
| Block every session after each new timeline, until an operator acts | Every cold start begins a timeline, so a power cut that lost nothing would stop all firms |
| Block a session whose engine says `too low` | New reports may have raised the number before the engine comes. It then never complains, and skips them |
| Make the engine say where it is | Chosen |

## Decision

While a session has a limit, each Logon takes two numbers, and is answered under the second. A silent engine gains at most one number an attempt, so the answer gets ahead of it, and the standard then obliges it to send a ResendRequest. Its BeginSeqNo goes into the sequence, and the core lifts the limit only if it is within it. No report is sent before that.

The error is a Logout with MsgSeqNum 0, where other refusals are Rejects. QuickFIX/J shows its application a Logout, but not an unnumbered Reject. That some engines count a Logout does no harm here, since this engine's number must be set by hand anyway.

An engine that is far ahead would hang up at thousands of low answers before it heard the cause. So once it has said `too low, expecting N`, its next Logon is answered above N.

ExecIDs carry the timeline, so a firm that drops duplicates by ID never drops a new fill for an abandoned one.

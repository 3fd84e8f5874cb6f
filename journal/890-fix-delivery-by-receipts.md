# 890: FIX delivery goes by receipts

## The problem

The venue did not know what an engine had read. So a reset passed over unread reports ([KN5](bugs/KN5-a-fix-reset-dropped-unread-fills.md)), and a Reject that died with its front end left a report unrepeated ([F3](bugs/F3-a-rejected-report-was-lost.md)).
[Journal 802](802-answers-that-depend-on-what-the-venue-cannot-see.md) had shown that a loss and a duplicate cannot both be avoided. Firms must drop duplicates anyway.

## What counts as a receipt

| Option | Verdict |
|---|---|
| LastMsgSeqNumProcessed (369) | Stock engines do not send it unless they are told to |
| A ResendRequest's BeginSeqNo | It says what was counted, and a rejected report is counted too |
| The answer to a TestRequest | Chosen. Every engine gives it in order, and behind its Rejects |

A test is sent one heartbeat interval after a report, where an idle session would have had a heartbeat, or after 1,000 reports. At first the receipt went to the core with the next reservation, to save a record.
With front ends killed under 500 orders a second, one trader then had 2,643 reports repeated. So it now goes at once, in a record that takes no number. An active session costs two small records in each interval, and none on the order path.

## After a reset

| Option | Verdict |
|---|---|
| A repeat for each report | It needs a number for each, and new reports overtake them, so an order's CumQty would fall |
| Count the new MsgSeqNums from before the first unconfirmed report | Chosen. It is one assignment in the core. The reports come in order, and any front end can resend them |

MsgSeqNum 1, and 2 for the test of a reset, stand on numbers that are already confirmed. A session that has confirmed nothing has no room for the second, so the core repeats its number 2.
An origin of -1 would have been shorter, but release 0.5.0 reads that as 0 after a rollback, and would skip a number.

## After a Reject that may be lost

A firm's expected number cannot be moved down, so here repeats are needed. Repeating at every Logon would be simplest. The front end does so only when the engine passes over numbers that the venue has not seen, or begins its own again.
By then the engine has said which number it expects, so a backlog that it asks for is not repeated as well. One record asks for up to 255 repeats.

The core could have numbered the range by itself, with no reading of the stream. But a repeat of a repeat would then need a chain of look-ups in the archive, and each session message would get a gap fill. `DoubtedReports` reads the range once instead.

Until the repeats are in the stream, the front end passes on neither receipts nor the engine's MsgSeqNum, so the next front end finds the same gap. A trader's request carries its own MsgSeqNum into the core, so it waits too, but for at most a second, because it may be a cancel.
Marking skipped numbers in the core instead would have cost the order path a write, and every Heartbeat between two orders would have raised the doubt.

## What did not go

No special case could be deleted yet. Single repeats are still needed, since a Reject that is heard should not cost 1,000 duplicates. Probation is still needed, since an abandoned reset would end a live engine's numbers although it loses no report. The rest serves versions 4 and 5.

## What is left

- A report is not repeated if the trader's front end can pass on orders but cannot reach the sequence for over a second just after a Reject, and then dies.
- A session that had logged on before version 6 has no receipt until its engine answers a test. Its first reset sends all since the reset before, and a lost Reject earns nothing until then.
- No receipt can be had in the middle of a resend. If a connection breaks there, all that it has resent is repeated, at 3,200 a second after the first 960,000.

## Tests that changed

The stock firms in `StockEnginesTest`, and the traders in `FixOrdersTest.enginesTradeThroughAKilledLeaderAndKilledFrontEnds`, demanded each report exactly once. They now drop a second copy if it has PossResend, and still fail on any other copy, and on any hole.

The repeats also showed a gap in `ScriptedVenue`. It pretends that a stream has a long past, but the verdict on a login has the core's own last number, and a front end that was busy with repeats looked there for its Logon's answer. `ScriptedReplica` now says that the pretended past has expired.

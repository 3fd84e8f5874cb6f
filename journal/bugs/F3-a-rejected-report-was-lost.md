# F3: A report that a firm's engine rejected was lost, and the venue said nothing

Status: fixed, from cluster version 6, by [receipts](#the-whole-fix).

Found by: a model's review of market data, queries and drop copy, at c2afe8e.

## How it showed

A front end's clock was wrong for 2 s, or a firm worked slowly through a resend. QuickFIX/J rejected reports for their SendingTime, which used up their numbers.

## Cause

Rejects were ignored, and SendingTime was the machine's wall clock.

## Earlier fixes

SendingTime is set at the Logon, from venue time or from the firm's own if they disagree, and then follows the monotonic clock. A rejected report is given a new number in the stream, by a reservation whose token is minus its old number, and
is sent with PossResend to the connections that lack it (`Rejections`). A connection that has carried reports is read until the firm closes it, even after the venue has given it up. There is a counter, an event and an alert.

A review found three faults in this, and they are mended:

- A firm that rejected the last report before a reset of its numbers, and logged on again, never got it. The new connection took that report for one that it had sent itself.
- A resend that was under way when the Reject came cancelled the repeat, although an engine ignores a copy of a number that it has used up. Now only the repeat settles the debt.
- A repeat whose original was no longer retained stopped the firm there for ever, with a refusal that named a number which it had passed. The refusal now names the number after the repeat.

A second review found that under TLS, and on systems without epoll, a write that failed closed the connection with the firm's last Rejects unread. Such a connection is now read to its end.
It also found that a connection which had asked for one old report took itself to have sent all later ones, and gap-filled their repeats (`DropCopyTest.aShortResendOfAnEarlierReportDoesNotCancelARepeat`, which failed before).

A third review found three more ways to lose a rejection, and they are mended:

- A BusinessMessageReject that was lost with its front end was never made good, although engines resend those. The venue now asks for the firm's last 65,536 messages at each Logon. For each rejection among them it reads the stream
  from that report on, and makes a repeat only if it finds none (`ResentRejects`).
- A connection was read no further while 4,096 repeats waited, as in an outage, and over 256 kB that are unread when a firm hangs up are dropped. Now 131,072 may wait.
- The leader dropped a repeat whose [ticket](F16-a-clearing-key-used-up-fix-numbers.md) came from a secret that had just been retired. A repeat that has not been seen in the stream is now asked for again when the ticket changes.

A review of that fix, on real processes, found that an old rejection holds up the search while a replica that may have its report is away. The connection's receipts meanwhile let the archive drop what the search had yet to read, and it then gave up.
No receipt is now passed on during a search (`DropCopyTest.noReceiptIsPassedOnWhileAResentRejectIsLookedInto`, which failed before). The repeat still waits for that replica.

## Why a loss and a duplicate cannot both be avoided

If the front end dies, or the connection breaks, before a session's Reject has been sequenced, the report is not repeated. Take two histories, in which the venue sends report N and then loses the front end with all that the firm has sent since.

1. The engine takes N. It then makes two Logons that nobody answers, or sends two heartbeats.
2. The engine stalls, finds N too old, and sends a Reject and a Logout.

In both it now expects N + 1 and has used two numbers of its own. Asked to resend those, it gap-fills them. Its session holds nothing else, so from here on it answers anything that the venue says in the same way.
`LostRejectTest` plays both histories on both engines, and finds every field of the Logon, the ResendRequest and the gap fill equal. So the venue must act alike in both. An engine passes on a report only under a number that it has not used,
and then always does. If N comes again, the first firm has it twice, and if it does not, the second never has it. No venue can give such an engine each report exactly once.

Nor can the venue keep the second history from happening, since an engine can stall between any two messages. These were examined:

- *Repeating whatever has no receipt* turns a rare loss into up to 40 s of duplicates for every firm at every failover.
- *A gap fill after each report*, whose rejection uses up no number, would narrow the doubt to one report. But an engine that is slow over a report would take it and reject the gap fill, and so get a duplicate. It also doubles the messages.
- *Pacing a resend by TestRequests* does not work: every number in a resend is taken, and engines queue a TestRequest with a later one.

A review found this sound for a session's Reject, but it shows only that a loss and a duplicate cannot both be avoided: the venue has chosen the loss.
A BusinessMessageReject is lost in the same way only if the engine does not resend it, or if another of the session's engines has had the same report repeated, or has given receipts for what follows it.

The report itself is not lost. No receipt covers it, so the archive kept it for a day, and the firm, whose log has its number, can ask for it. An engine with `CheckLatency=N`, as drop-copy.md has it, does not reject for time.

## Their tests

`StockEnginesTest.whenReportsHaveWaitedSoLongInTheEngineThatItRejectsThem` failed on both engines with the repeat taken out. Four cases in `DropCopyTest`, about SendingTime and Rejects, failed before.
So did the review's `StockEnginesTest.whenItRejectsReportsOnBothSidesOfAReset`, on both engines, and three more cases in `DropCopyTest`.
So did `NettyNetworkTest.aFirmsLastWordsAreHeardThoughAWriteToItFailsFirst`, and its twin in `TlsLinkTest`.
So did `StockEnginesTest.whenItsBusinessRejectIsLostWithTheFrontEnd`, on both engines, `DropCopyTest.aBusinessRejectThatIsLostWithItsFrontEndCountsOnce` with the four cases after it, and `FirmTest.theOtherIsAskedForAgainWithANewTicket`.
`DropCopyTest.aRejectThatIsLostWithItsFrontEndStillCounts` is expected to fail. Both reproductions say that the bug is gone.

## Their cost

Protocol: reports with PossResend, out of order. A firm can cause a burst of 60,000 records and then 200 a second. A front end keeps up to 8 ended connections open for each firm.
A report that an engine took, and whose resent copy it rejected, comes a second time with PossResend. So can one that another of the session's engines rejects while this one is between two parts of a resend.

Each Logon of an engine costs one more number, and has the engine read up to 65,536 of its stored messages. If a frozen front end wakes and reads a BusinessMessageReject that another has made good, there are two repeats,
and a firm that has logged on again between them gets both.

## Fix

The argument above stands, so the venue no longer has to know what an engine took. Every report has the firm's gapless report number. A firm sees a hole, asks for the highest number to see a missing last report, and fetches any range in a recovery session. The core holds each engine's own numbers, so `ResentRejects` and `Rejections` are gone. See [journal 230](../230-a-fix-session-for-each-engine.md).

## Test

`ReportRecoveryTest.aRejectThatIsLostWithItsFrontEndLeavesAHoleThatTheFirmSeesAndFills` shows the recovery. A trader has no recovery session, and must ask for the status of its orders. `StockEnginesTest.whenItFetchesThemByTheirNumbers` fetches with both QuickFIX engines.

## Cost

A firm must drop duplicates by ID and watch its report numbers, which [the guarantees](../../docs/guarantees.md) state as a limit.

## The whole fix

The venue now chooses the duplicate. When an engine passes over numbers that the venue has not seen, every report since its last receipt is repeated, for traders too. [Journal 890](../890-fix-delivery-by-receipts.md) has the design and what is left.
`ReceiptsTest.aRejectThatIsLostWithItsFrontEndStillEarnsARepeat` and the five cases after it test that. They replace the test that was expected to fail, which wanted the rejected report alone to be repeated, with no receipt for the others.

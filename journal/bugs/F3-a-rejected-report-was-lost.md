# F3: A report that a firm's engine rejected was lost, and the venue said nothing

Status: partly fixed.

## How it showed

A front end's clock was wrong for 2 s, or a firm worked slowly through a resend. QuickFIX/J rejected reports for their SendingTime, which used up their numbers.

## Cause

Rejects were ignored, and SendingTime was the machine's wall clock.

## Fix

SendingTime is set at the Logon, from venue time or from the firm's own if they disagree, and then follows the monotonic clock. A rejected report is given a new number in the stream, by a reservation whose token is minus its old number, and
is sent with PossResend to the connections that lack it (`Rejections`). A connection that has carried reports is read until the firm closes it, even after the venue has given it up. There is a counter, an event and an alert.

A review found three faults in this, and they are mended:

- A firm that rejected the last report before a reset of its numbers, and logged on again, never got it. The new connection took that report for one that it had sent itself.
- A resend that was under way when the Reject came cancelled the repeat, although an engine ignores a copy of a number that it has used up. Now only the repeat settles the debt.
- A repeat whose original was no longer retained stopped the firm there for ever, with a refusal that named a number which it had passed. The refusal now names the number after the repeat.

What remains: if the front end dies, or the connection breaks, before a Reject has been read and sequenced, the report is not repeated. Both engines gap-fill a Reject when asked to resend it, and at the next Logon an engine that
took the report looks the same as one that rejected it. Asking for the Reject was tried on both engines (`LostRejectTest`). The gap in the firm's own numbers tells nothing either, since heartbeats that were lost leave the same one. So no venue can give such an engine each report exactly once: it could only repeat all recent reports after every failover, and that would give every firm duplicates. Pacing a resend by TestRequests was examined and does not work: every number in
a resend is taken, and engines queue a TestRequest with a later one. An engine with `CheckLatency=N`, as drop-copy.md now has it, does not reject for time.

## Test

`StockEnginesTest.whenReportsHaveWaitedSoLongInTheEngineThatItRejectsThem` failed on both engines with the repeat taken out. Four cases in `DropCopyTest`, about SendingTime and Rejects, failed before.
So did the review's `StockEnginesTest.whenItRejectsReportsOnBothSidesOfAReset`, on both engines, and three more cases in `DropCopyTest`.
`DropCopyTest.aRejectThatIsLostWithItsFrontEndStillCounts` is expected to fail. Both reproductions say that the bug is gone.

## Cost

Protocol: reports with PossResend, out of order. A firm can cause a burst of 60,000 records and then 200 a second. A front end keeps up to 8 ended connections open for each firm.
A report that an engine took, and whose resent copy it rejected, comes a second time with PossResend.

## Still open

If a clearing firm's engine rejects a report, and the front end or the connection fails before the Reject is sequenced, that report is not repeated and the firm must ask for its number by hand. With `CheckLatency=N` an engine rejects nothing for being late: `DropCopyTest.aRejectThatIsLostWithItsFrontEndStillCounts`.

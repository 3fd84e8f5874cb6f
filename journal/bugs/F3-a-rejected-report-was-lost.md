# F3: A report that a firm's engine rejected was lost, and the venue said nothing

Status: partly fixed.

## How it showed

A front end's clock was wrong for 2 s, or a firm worked slowly through a resend. QuickFIX/J rejected reports for their SendingTime, which used up their numbers.

## Cause

Rejects were ignored, and SendingTime was the machine's wall clock.

## Fix

SendingTime is set at the Logon, from venue time or from the firm's own if they disagree, and then follows the monotonic clock. A rejected report is given a new number in the stream, by a reservation whose token is minus its old number, and
is sent with PossResend to the connections that lack it (`Rejections`). A connection that has carried reports is read until the firm closes it, even after the venue has given it up. There is a counter, an event and an alert.

What remains: if the front end dies, or the connection breaks, before a Reject has been read and sequenced, the report is not repeated. Both engines gap-fill a Reject when asked to resend it, and at the next Logon an engine that
took the report looks the same as one that rejected it. So the venue could only repeat all recent reports after every failover, and that would give every firm duplicates. Pacing a resend by TestRequests was examined and does not work: every number in
a resend is taken, and engines queue a TestRequest with a later one. An engine with `CheckLatency=N`, as drop-copy.md now has it, does not reject for time.

## Test

`StockEnginesTest.whenReportsHaveWaitedSoLongInTheEngineThatItRejectsThem` failed on both engines with the repeat taken out. Four cases in `DropCopyTest`, about SendingTime and Rejects, failed before.
`DropCopyTest.aRejectThatIsLostWithItsFrontEndStillCounts` is expected to fail. Both reproductions say that the bug is gone.

## Cost

Protocol: reports with PossResend, out of order. A firm can cause a burst of 60,000 records and then 200 a second. A front end keeps up to 8 ended connections open for each firm.

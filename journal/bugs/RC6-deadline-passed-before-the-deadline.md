# RC6: An order got `DeadlinePassed` before its deadline

Status: partly fixed. An order with a long deadline that is resent unmarked can execute in the next timeline, though only before that deadline. [Journal 802](../802-answers-that-depend-on-what-the-venue-cannot-see.md) shows why no whole fix can exist.

Found by: the check of recorded requests, at 24bad843.

## How it showed

A session resumed for the first time in a new timeline, and at once sent a new order with a deadline 5 s ahead. That was rejected with `DeadlinePassed`.

## Cause

For a second after such a login, `ResentRequests` took an order for old unless its deadline was 1.5 s after some moment since the login, and overwrote the deadline.

## Fix

The front end now negates the deadline, which older rules reject as before. From cluster version 5 the core judges it.

If a majority of clocks has measured the outage, the deadline means what it says, and the order is accepted. One whose deadline is within the timeline's first 1.5 s still counts as old, so an order that was on its way is refused even if every clock is wrong.
If the outage was not measured, the same bytes could be an order of any age. It is then rejected with `VenueRestarted`, and so is any order of an earlier login whose deadline has not passed.

A true reason alone would have gone on refusing clients that follow the manual. Dropping the guard altogether would have executed orders after an outage that venue time had missed.

The rest cannot be mended. Such a resend has the same bytes, after the same login, as the new order of a client that had nothing to mark. The venue must refuse both or neither, and it favours the client that follows the manual.

Judging a resend by the longest lifetime that its session has used was built, and [taken out](../1000-the-age-of-a-resent-order.md#a-long-deadline) because it refused such clients.

Appending the timeline to each order was weighed again for version 6, and not built. A client that fills in a new field would also mark its resends, so the field protects nobody who is not safe already, unless it is demanded of all. It would also take an `ExtendedOrder` past 128 bytes, and so from two units of its session's rate to three.

## Test

`TimelineTest.soIsOneWithAnUnusualDeadline` and `whichIsToldTheTrueReasonIfTheOutageWasNotMeasured` in `frontend/orders`, and the core's `AfterAnOutageTest.anOrderOfAnEarlierLoginIsNotToldThatItsDeadlineHasPassed`. `TimelineTest.notEvenALongDeadlineOutlivesItsTimeline` is expected to fail.

## Cost

A program that retries after `DeadlinePassed` should do so after `VenueRestarted` too.

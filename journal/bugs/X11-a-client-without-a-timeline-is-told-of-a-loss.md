# X11: A client that names no timeline is told of a loss that it has not had

Status: partly fixed. It is no longer told of a loss, but it is still refused, and no fix of that is possible.

Found by: the check before release 0.3.0 ([journal 380](../380-the-check-before-release-0-3-0.md)).

## How it showed

After a restore, a promotion or an `override`, such a client gets `history_lost` whenever it resumes beyond the loss, until its session has a new password.

## Cause

Both histories have used the same response numbers.

## Why it stayed open

A login has only the session, the password, a name and a number. With a blank name, a client that holds lost responses sends the same bytes as one that holds new ones. Any rule that admits the second admits the first, which would keep fills that were undone. Ending the doubt at the session's next login has that flaw as soon as two programs share a session.

Only numbers that are never used twice would tell the two apart. A session's numbers would then have to jump at a loss, by more than any lost history can hold. But they are promised to have no gap, a client counts them itself, and the Java library refuses a Login Accepted with another number than it asked for.

A client avoids this by giving the name from its last Login Accepted, as the Java library does.

## Fix

The venue still cannot admit such a login, but it no longer claims a loss. It answers `timeline_required`, which is true of both clients. `history_lost` goes only to one that claims a number which the venue lacks. Subscribers to market data are told the same way. [Journal 851](../851-removing-the-unsafe-ways.md) has the other options.

## Test

`TimelineTest.oneThatNamesNoneAndHasOnlyNewResponsesIsNotToldOfALoss`, in `frontend/orders`. `norIsItRefused` is expected to fail.

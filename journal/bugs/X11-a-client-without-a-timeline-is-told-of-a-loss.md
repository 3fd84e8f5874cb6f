# X11: A client that names no timeline is told of a loss that it has not had

Status: open. [Journal 802](../802-answers-that-depend-on-what-the-venue-cannot-see.md) shows why no whole fix can exist.

Found by: the check before release 0.3.0 ([journal 380](../380-the-check-before-release-0-3-0.md)).

## How it showed

After a restore, a promotion or an `override`, such a client gets `history_lost` whenever it resumes beyond the loss, until its session has a new password.

## Cause

Both histories have used the same response numbers.

## Why it is open

A login has only the session, the password, a name and a number. With a blank name, a client that holds lost responses sends the same bytes as one that holds new ones. Any rule that admits the second admits the first, which would keep fills that were undone. Ending the doubt at the session's next login has that flaw as soon as two programs share a session.

Only numbers that are never used twice would tell the two apart. A session's numbers would then have to jump at a loss, by more than any lost history can hold. But they are promised to have no gap, a client counts them itself, and the Java library refuses a Login Accepted with another number than it asked for.

A client avoids this by giving the name from its last Login Accepted, as the Java library does.

## Test

`AfterAnOutageTest.aClientThatNamesNoTimelineAndHasLostNothingResumesASecondTime`, in `core/scenarios`, is expected to fail.

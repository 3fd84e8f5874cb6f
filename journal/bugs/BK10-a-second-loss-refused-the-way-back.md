# BK10: After a second loss, the documented way back was refused

Status: partly fixed. It is no longer told of a second loss, but a blank name is still refused, as in X11.

Found by: the outside test of backups.

## How it showed

A client got `history_lost 16`, and logged in with a blank name for response 17, as the manual says. It then got the first loss's number.

## Cause

Every blank name that asked for a response beyond the session's first loss was in doubt.

## Attempt

A login that asked for exactly the response after any loss's last was let in. That also let in a client which had missed both losses and held just that many responses ([BC4](BC4-a-second-loss-hid-the-first.md)), so it was undone. The two send the same login.

## The first fix

The manual's way back was the mistake, since a blank name throws away what tells those two clients apart. A client that keeps its old name, and asks for the response after the notice's number, is let in after any number of losses. The manual now says to do that.

## What stayed open

A client that goes on with a blank name is told once more. No rule can mend that, because it sends the very login that must be refused for BC4's sake. It can ask for 0, or for the response after the number in the second notice.

## Fix

Such a client now gets `timeline_required`, as in [X11](X11-a-client-without-a-timeline-is-told-of-a-loss.md), and is not told of a loss a second time. It is still refused, for the sake of BC4, so the outside reproduction, which expects the blank login to be admitted, still reports the refusal.

## Test

`AfterAnOutageTest.oneThatGoesOnWithABlankNameFromTheSecondLossIsNotTakenToHaveLostMore` in `core/scenarios`, and `TimelineTest.afterALossSoIsAClientThatNamesNone`. `TimelineTest.norIsItRefused` is expected to fail.

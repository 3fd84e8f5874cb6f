# X39: Market data and drop copy fall behind in a crash

Status: partly fixed. Readers are told, but an overloaded node can still be late.

Found by: the work that [journal 680](../680-the-target-on-the-release.md) describes.

## How it showed

Under `target.toml` they were up to 10 s behind, and nobody was told.

## Cause

In the one run that could be explained, a front end's host withheld three processors ([journal 651](../651-why-the-feeds-fell-behind.md)). The silence had a cause for each hop, which [journal 790](../790-telling-a-reader-that-it-is-behind.md) lists.

## Fix

A front end says `unavailable` when it, or one subscriber's feed, is 1.9 s behind. The libraries measure the whole path by their own clocks, and the web server closes its streams by that measure.
A FIX engine that measures nothing has its session ended, with the reason. An answer that has grown old on its way is refused.

## Test

`LateReadersTest`, in which nine cases failed first, and `LateStreamTest.norIsAnAnswerPassedOnThatHasGrownOldOnItsWay`, which did too.

## Cost

A stock engine gets no reports while every front end is over 2 s behind, where it used to get late ones. Each thread asks for its lag ten times a second, not four. A subscriber that measures gets up to ten packets of 17 bytes a second.

## Still open

Two causes of lags of tens of seconds [are mended](../1202-why-market-data-stayed-behind.md): a crowd of subscribers starved a front end's own feed, and the benchmark read too many subscribers on one thread. A node that is short of processors is still late. A reader that measures nothing cannot be told of its own slow link.
A stock FIX engine is not told while no front end reaches a replica or a leader. Only its heartbeats stop, as when the venue has stopped, and [F10](F10-subscribers-were-sent-away-with-nowhere-to-go.md) decided that it stays then.
`LateReadersTest.andIfNoFrontEndReachesAnything` is expected to fail.

In one outside test, after paused front ends woke, 1,100 messages of each view came over 2.3 s late before any notice. Three simulated pauses of 3 to 4 s did not show it. By reading, a subscriber's lag leaves out what `Feeds` is still gathering, so `available` may overtake a backlog that is read in the same cycle as the answer about the lag.

# X38: The backlog after an outage is late

Status: open.

Found by: the work that [journal 682](../682-the-closing-check-in-short.md) describes.

## How it showed

On a quiet machine, 47,440 requests were late after a lost quorum at peak, and 10,484 after a power cut.

It shows on six processors too, with `testing/outsider/run followers-paused,everything-killed rate=6000 sessions=600`. Every process was down or starting for 26 s, and 140,768 requests were late. The last was answered about 4.6 s after the venue was ready.
With `windows=1` and nothing else changed, the outage lasted 22 s and no request was late. Each is one run.

## Cause

Those traders keep no window, so this is [O7](O7-waits-had-no-bound.md). They gave IDs to 154,000 requests during the outage, and each needs a record and a response, even to be rejected.

In simulated time the desks are not what holds that backlog up. The sequence runs at its full rate from the first 100 ms until the backlog is gone, both after a lost quorum and after a restart of every front end.
So the wait is the backlog divided by the capacity that new requests leave. We did not trace the desks' windows on real processes, and did not repeat the run at peak.

## Fix

There is none. [Journal 775](../775-what-the-venue-owes.md) tried credit that the desks grant. It cannot reach these clients: they number their requests while no desk is running, and a client that ignores the window would ignore credit too.
Reading less of the backlog only moves the wait into the client's socket. [Journal 785](../785-a-window-that-follows-the-debt.md#clients-that-keep-no-window) models one record for many rejections, which would only lengthen the outage that is borne.

## Test

`BacklogOfAPowerCutTest.evenIfTheyKeepNoWindow` is expected to fail. `isAnsweredInTime` is the same scene with windows, and passes.

## Cost

None.

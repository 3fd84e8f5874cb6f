# O23: After an outage, a price feed's stale prices held up its fresh ones

Status: fixed.

Found by: a model's test of the clients, on real processes.

## How it showed

A feed sent 800 prices a second through an outage of 34 s that also cost it its connection. It was then throttled for waste, and no fresh price was accepted for 7 s.

## Cause

The library kept no window for prices, and so resent 27,000 that could only be refused. A new connection is excused 2 s of its rate ([O1](O1-an-election-wedged-a-busy-session.md)), and the other rejections were waste.

## Fix

`OperatorClient` refuses a price as `Overloaded`, before it has an ID, while 1,024 requests have no outcome and the oldest is 2 s old. A feed that numbers its requests itself must do the same, as a trader must keep its window ([O7](O7-waits-had-no-bound.md)).

## Test

`PriceBacklogTest`, which failed before.

## Cost

In an outage a busy feed's calls fail at once, where they used to wait. A price from the outage's last 5 s, which would have been accepted, may be among them.

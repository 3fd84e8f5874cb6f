# O22: A short stall began a dead front end's three seconds again

Status: partly fixed.

Found by: a model's test of the clients, on real processes.

## How it showed

A front end was killed, and 2.2 s later the venue stalled for 0.8 s. Its sessions' orders were cancelled after 5.1 s, and had 30 fills meanwhile. A stall every 2 s would have put that off for ever.

## Cause

After a gap in venue time, everybody's silence was counted from the gap, since live front ends need time to find the new leader. That forgot the silence before it.

## Fix

An outage of any length no longer excuses a front end that had already been silent for a quarter of the timeout, while the venue ran and another was heard. For the rest, a short outage adds only what
it takes to leave them half the timeout after its end. A long one still begins their count afresh.

A test of that fix found that a stream which reached the replicas late passed for an outage too, since the gap was measured between two looks at the core. The core now notes the gaps between its records, outside its state (`RecentStarts`).

A review found that a stream which was late until an outage was over still began the count afresh, since who was silent before the outage was judged by the last look. The core now notes that with each gap
(`FrontEndFaultTest.norOneThatIsLateUntilAnOutageIsOver`, which failed before).

So the 3 s are exceeded only for a front end that cannot be told from a live one: by up to 1.5 s after a short outage, and 3 s after a long one.

## Test

`FrontEndFaultTest.andThoseOfOneThatHadDiedBeforeAnOutage` and the two cases after it, which failed before. `butAnOutageThatBeginsWithNobodyBeingHeardCancelsNothing` and `butNotThoseOfOneThatIsSlowToFindTheNewLeader` hold the other side.
On real processes the orders now went after 3.3 s, twice. The stall had lasted past the 3 s, and orders that had waited through it were sequenced ahead of the logouts.

## Cost

A live front end that alone has been unheard for 750 ms when an outage begins has its sessions logged out if the outage takes it past the 3 s. After a short election, the others may have only 1.4 s to be heard in, where they had up to 2.3 s.

## Still open

A front end that dies during a long outage keeps its orders for 3 s after it: `FrontEndFaultTest.andThoseOfOneThatDiesAsALongOutageBegins` is expected to fail. Up to that moment the sequence has the same records as in `butNotThoseOfOneThatIsSlowToFindTheNewLeader`, where the orders must stay. So no rule that goes by the sequence can pass both.
A replica could go by its own link to that front end. But a front end has links to only two replicas, and a cut that causes the outage can break those too.

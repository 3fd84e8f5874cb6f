# D32: After a long outage, each sequencer that started added a minute to venue time

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

After an outage of two days, trading resumed three minutes after the old time, where the documents say one. Until `accept-time`, each restart of a follower moved venue time a minute further, and the orders in flight were rejected for their deadline.

## Cause

Each process allowed for the outage once, even on top of a peer's time that allowed for it already. The others then followed the later time.

## Fix

A sequencer's report says whether its time allows for the outage, and one that takes its time from such a report adds nothing.

## Test

`VenueClockTest.suchAnOutageIsAllowedForOnceAndNotByEachMemberThatStarts`, which fails if that part of the report is ignored.

## Cost

Protocol: a new flag in the reports between sequencers, which an older binary ignores.

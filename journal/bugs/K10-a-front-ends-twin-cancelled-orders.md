# K10: A front end that ran twice raised no event, and its twin's start cancelled its sessions' orders

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

When a replaced machine came back, the replacement's sessions were logged out, which cancelled the orders of those with cancel-on-disconnect. Nobody was told of the twin.
After the first fix, a dead or restarted front end's orders stayed for longer than the 3 s of promise 42: by a tick, and by 5 ms for every thousand session IDs.

## Cause

A front end that started asked the gateway replicas to end its earlier lives' sessions at once. It cannot know that those lives are over. The search for a silent front end's sessions began only when its timeout was over, by a clock that moves in ticks.

## Fix

That question is gone, and each life is judged by its own silence. A gateway replica raises `twin` when a life has three times announced itself again after another.

The sessions are now listed during the last 800 ms of the timeout, and logged out together 60 ms before it ends. Up to one tick is taken from the replica's own clock. A default `gateway_timeout_ms` of 2.5 s had been tried instead, and broke three tests in which a front end is silent for nearly 3 s. Those pass unchanged.

A review found that an election of over 600 ms began the three seconds afresh, so the orders of a front end whose machine also had the leader stayed for that much longer. A gap of up to half the timeout now counts as silence, from its start. A longer one still begins the count afresh, since nothing can be cancelled in an outage and everybody has been silent.
[O20](O20-a-high-session-id-delayed-cancel-on-disconnect.md) and [O22](O22-a-stall-restarted-cancel-on-disconnect.md) have since changed both the listing and the count.

## Test

`FrontEndFaultTest.theStartOfATwinCancelsNobodysOrders`, and `TwinReplicaTest`, which no longer allows any logout and asks for the event. `aRestartedFrontEndsOrdersAreCancelledWithinThreeSeconds` and the case after it, with session IDs up to 100,000 and a death just after an announcement, allow exactly 3 s. All were seen to fail first.
`andThoseOfOneWhoseMachineHadTheLeader` failed before the review. The case after it shows that a live front end keeps its orders through one election or several, if it finds the leader within a second.
On real processes the outsider timed 17 departures while front ends and machines were killed, paused and cut off, and found none late.
The 60 ms are all that the logouts have to be sequenced in, so a venue that is slower than that is later by the difference.

## Cost

After a front end crashes and restarts, sessions that log in nowhere have their orders cancelled after `gateway_timeout_ms`, as if it had stayed down. It used to be as soon as it was back, after about a second. A front end may be silent for up to 160 ms less than before, and after an election it has at least 1.3 s to be heard in, where it had 3.

# K10: A front end that ran twice raised no event, and its twin's start cancelled its sessions' orders

Status: partly fixed.

## How it showed

When a replaced machine came back, the replacement's sessions were logged out, which cancelled the orders of those with cancel-on-disconnect. Nobody was told of the twin.

## Cause

A front end that started asked the gateway replicas to end its earlier lives' sessions at once. It cannot know that those lives are over.

## Fix

That question is gone, and each life is judged by its own silence. A gateway replica raises `twin` when a life has three times announced itself again after another.

## Test

`FrontEndFaultTest.theStartOfATwinCancelsNobodysOrders`, and `TwinReplicaTest`, which no longer allows any logout and asks for the event. Both were seen to fail first. The test that a restart ends old sessions at once pinned the cause, and now allows a restart 3.03 s, where the test of a death allows 3.1 s. A review found that neither is quite the three seconds of promise 42. A default `gateway_timeout_ms` of 2.5 s was tried and taken back: three existing tests, in which a front end is silent or lags for less than 3 s, then failed.

## Cost

After a front end crashes and restarts, sessions that log in nowhere have their orders cancelled after `gateway_timeout_ms`, as if it had stayed down. It used to be as soon as it was back, after about a second.

## Still open

When a front end dies or restarts just after it has announced itself, cancel-on-disconnect comes up to about a tenth of a second later than the promised 3 s, since the sweep begins only once `gateway_timeout_ms` of silence are over. `FrontEndFaultTest.aRestartedFrontEndsOrdersAreCancelledWithinThreeSeconds`

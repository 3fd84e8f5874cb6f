# UL23: A step of a FIX engine's clock let an order execute late

Status: partly fixed. What is left has the bytes and times of a sound engine.

Found by: reading the manual of release 0.6.0, which listed three such steps.

## How it showed

An order was garbled, the engine's clock was set back, and the order was sent again on the same connection. It seemed younger by that step.

## Cause

Once a test had shown the step, the front end judged OrigSendingTime by the clock as it now was.

## Fix

A resent message from before the answer that showed a step is taken to be older by that step.

The other two steps stay unseen. One of under 0.25 s fits into the half second that an order's lifetime leaves of the promised two, unless the engine gives only whole seconds. A step forward in the instant in which a link slows by as much sends the same bytes at the same times as an idle engine ([journal 891](../891-an-engines-clock-by-round-trips.md)), so no rule can refuse it and serve that engine.

## Test

`EngineClockTest.aClockThatIsSetBackBetweenAGarbledOrderAndItsResendMakesItNoYounger`. `aStepForwardAsTheLinkSlowsByAsMuchMakesAnOrderNoYounger` is expected to fail.

## Cost

An order that was first sent between the step and the test, and is then resent, is rejected as late.

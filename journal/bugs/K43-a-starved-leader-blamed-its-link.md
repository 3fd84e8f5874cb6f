# K43: A leader that was short of processor time handed over because "its link is slow"

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

On loopback, with no fault, elections that only added a stall.

## Cause

An answer counted as late after 125 ms, however much of that time the leader's own thread had been away.

## Fix

An answer is also prompt if its question was put in one of the last four surveys, which a starved leader makes less often. Not counting the surveys just after a pause was tried first, and took 34 s to notice a link that really was slow on a busy machine.

## Test

`LinkWatchTest.aLeaderThatIsShortOfProcessorTimeDoesNotBlameItsLink`, which failed before. There is no reproduction.

## Cost

None.

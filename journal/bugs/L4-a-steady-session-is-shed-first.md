# L4: In an overload the busiest session was shed first, however steady it was

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

A market maker that had long needed a fifth of the venue had orders shed when a crowd of smaller sessions flooded. The first design let it keep its part, and that test was weakened.

## Cause

Turns were equal, and a desk remembered nothing of what a session sent before the crowd came.

## Fix

A desk learns each session's rate, and their total, while nobody has to wait (`Habit`). When the total has grown by a quarter, a session whose own rate has not is served with the quiet.
The venue has just carried all that such sessions send. When the total has not grown, the venue has slowed down or the crowd is elsewhere, and turns stay equal.

## Test

`OverloadTest.aSteadilyBusySessionKeepsItsPartWhenACrowdFloods`, which was expected to fail and is otherwise unchanged.

## Cost

A part of the venue can be earned by sending orders in the calm for no other reason. It is lost by sending more, and by moving to another front end. It is no help against a crowd that is only at other desks.

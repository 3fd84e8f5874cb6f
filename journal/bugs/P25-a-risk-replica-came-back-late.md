# P25: A risk replica was ready only 33 s after every node had been killed

Status: fixed.

Found by: the outsider, in [run 157](../201-margin-feeds-and-foreign-disks.md#every-run) of `outages`.

## How it showed

After every node had been killed at 20,000 requests a second, on full processors, one risk replica began to follow the stream 14 s after its start. The other did so 11 s sooner, from the same snapshot.
The relays of its machine had been ready for about as long, and its log says nothing in between. No order was late.

## Cause

Since [R22](R22-an-old-disk-replaced-the-venues-state.md) a replica with files loads nothing until it has seen a relay of its machine add a block. After every node has been killed, no new block comes before there is a leader.
In that run the election came 9 s after the replicas had started, and the late one followed 5 s after it. It then had the orders of the whole outage to work off as well as the replay, on full processors.

The other replica did not wait. A relay that lost its last blocks in being killed adds them again without a leader, and one that is level adds nothing, so which machine waits is chance.
In run 163 both risk replicas followed about 1.5 s after the election.
The logs do not say when the first new block came in run 157, so we cannot tell how much of the last 5 s was that wait and how much was loading.

## Fix

Files are [judged by timeline](../226-judging-files-by-timeline.md). A relay has a majority's word for the timelines without a leader, so loading and the election overlap.

## Test

`StartInAnOutageTest.aReplicaNeedNotWaitForTheElectionToJudgeItsFiles` failed before. It shows the wait, and not the 33 s, for which the outsider's `everything-killed` is the scene.

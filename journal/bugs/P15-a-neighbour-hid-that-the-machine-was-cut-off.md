# P15: What a desk heard from its own machine hid that the machine was cut off

Status: fixed.

Found by: a model's review of the fixes for P1 and P12.

## How it showed

By attacking the fixes for [P1](O2-front-ends-guessed-whose-the-trouble-was.md) and [P12](P12-a-narrow-link-hid-the-other-front-ends.md) in stepped time. With two front ends on one machine, as five on three machines must be, stock clients stayed without limit when it was cut off, and
nobody was told to ask the others when its link was narrow. With the leader on that machine, connections stayed open for as long as it took itself for the leader. That fits the outsider's one failure of `machine-cut-off-but-for-clients`,
at 2,977 ms on full processors, in which the desks closed only after 2.05 s. The record of that run was not kept, so it is an inference.

## Cause

Both rules asked that no other front end answer, and the neighbour did. The rule for P1 also asked that no leader be heard.

## Fix

Only front ends on other hosts of the cluster file count for those rules, if there are any. A desk that has given no outcome for 1.5 s, and hears one replica at most and none of those front ends, closes its connections if nothing of its own has been committed for 700 ms, whatever a sequencer tells it.

A review found that the first fix lacked that last condition. A desk that heard no other front end then closed its connections whenever the replicas paused for 1.5 s, although the leader was committing its records, and so had a majority.

## Test

`SharedMachineTest`, all four of whose cases failed before, and `MovingTest.andThroughAPauseOfAllReplicasWhileItsRecordsAreCommitted`, which failed with the first fix. The outsider's act then held, once, with a worst wait of 1.55 s on processors that were 98% busy. Front ends that share a machine under different addresses are still taken to be apart.

## Cost

Front ends that share the last machine now close their connections as a lone one does ([P16](P16-the-last-machine-sends-its-clients-away.md)).

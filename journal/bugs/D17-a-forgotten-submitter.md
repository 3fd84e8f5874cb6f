# D17, K7: A node that slept while others started 4,096 submitters could have a message numbered twice

Status: fixed.

Found by: a model's review of sequencers, the stream and disks, at c2afe8e.

## How it showed

Each operator's action on any node is a new submitter, so it took no restarts.

## Cause

One table served all nodes, and forgot whoever had been silent longest.

## Fix

Each node has its own 8,192 places, and only its own new submitters take them. A process that sleeps starts none. What is left needs a second process under the same node ID to start thousands while the first sleeps. No table of bounded size can exclude that, since a forgotten submitter's first batch looks like a new one's.

## Test

`NumberingTest.aSleepingNodesBatchIsNumberedOnceHoweverManySubmittersOtherNodesStart`, which failed before. The reproduction said that the bug was gone, but it uses one node ID for all its 4,200 submitters, so it showed only the larger table. Since D21 it cannot set its scene, because it sends 200 submitters over each link.
A review found that the test above is not its case, and added `aBatchThatIsResentAfterThousandsOfItsOwnNodesSubmittersIsNumberedOnce`, which is, with 8,191 others in place of 4,200. On real processes, with a link for each of the 4,200, the message was numbered once.

## Cost

Up to 200 kB of checkpoint for each node. Numbering differs from earlier builds', under Raft entries' format 3.

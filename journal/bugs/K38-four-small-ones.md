# K38: An action could be sequenced twice or lost, a replica skipped a check of the digest, a relay believed removed members, and a deleted file could come back cut short

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed
All by reading, in journals 116, 144 and 191. Going back to an older binary, the fifth part of K38, has a file of its own.

## Cause
1. A node that crashed between an action's commit and the deletion of its file sent it again as a new submitter.
2. A cycle that was cut short went back with a seek, which forgets the digest.
3. Sequencers that were removed while cut off go on naming each other as voters. A relay that started among them took their silence for the end of the sequence, and said that it was ready.
4. A large file was shrunk before the removal of its name was on the disk.

## Fix
1. Each action is a submitter of its own, named after its `requestedAt`, so numbering drops the second copy.
2. `RelayTail.rewind` goes back, and accepts only the block that it had read there.
3. A relay that hears no leader, while a sequencer outside its list is out of reach, does not know that the sequence has ended. After 2 s it is not ready. Such members could only ever vouch for committed blocks.
4. The directory is forced first.

A note that is not sequenced within 200 ms is copied to every other node but the front ends, before the action is performed, and later to those that did not answer (`ActionCopies`). Each offers its copy back once a second
until the node says that it is sequenced. The node sends it under the same submitter, so it is numbered once. A note that came back says who kept it, since it rests on that node's word.

That left a node that reaches no other from the action until it loses its disk. Such a node now refuses the action: it acts only once the note is sequenced or on the disk of another machine.
A neighbour's copy counts only in a cluster that has no other machine. The actions that bring a quorum back need other nodes to answer in any case, except `readdress`, so copies also go to the addresses in the cluster file as it is on the disk.
The note of a refused action is still sequenced later, like that of any other that was asked for and failed.

A test of that fix found that a script which kept trying a refused command filled the 1,024 places at every keeper, after which `override` and `put-back` were refused too.
For a while a full keeper dropped the earlier of two copies with the same operator and words. A test of that fix, on real processes, found that it dropped the records of actions that had been performed,
which were lost with their node's disk: a keeper cannot tell those from refused ones. Lost data is worse than a refusal, so that was undone. `aFullKeeperDropsNoCopyAndTakesMoreOnceTheyAreMovedAside` failed before.

A keeper now has 1,024 more places, which are closed to a note if it has 16 with the same operator and words. So a script that repeats one command locks out only itself, and nothing is dropped.
Some limit must remain while every attempt has a record and a disk has an end. `aCommandThatWasTriedOverAndOverLeavesRoomForAnother` failed before. It used to ask that a copy be dropped, and now asks that all be kept.

## Test
`NodeActionsTest`, `RewindTest`, `LostMajorityTest.aRelayThatStartsAmongRemovedMembersIsNotReady` and `DeletionOrderTest`, which all failed before. There are no reproductions.
`NodeActionsTest.anActionIsSequencedEvenIfItsNodeLosesItsDiskWhileThereIsNoQuorum` failed before the copies were made. `ActionCopiesTest` has them with keys, and who may hand one back.
Its `aNodeThatReachesNobodyDoesNotAct` and `aCopyOnItsOwnMachineIsNotEnoughWhereThereIsAnother` failed before actions were refused.

## Cost
An action waits for its note to be sequenced, or else for up to 1.2 s more, and is refused after about 5 s. So the nodes of a machine that is cut off from all the others cannot be drained, and the last machine left needs a node on a second before `override`, `put-back` or `accept-state`. A keeper may have 2,048 small files for each node, and a node takes back as many. The admin port has two paths for other nodes. Actions that waited are sent one after another. One more fsync of a directory for each large file deleted. While there is no leader, a relay is also not ready if the cluster file lists a spare sequencer that is down.

## The last part

Each waiting note was offered every second to each keeper that was dead or full. Each keeper now has one backlog, and a round ends at its first refusal. `ActionCopiesTest.aKeeperThatRefusesIsNotOfferedTheWholeBacklogInEachRound` failed before.

The refusal after 1,024 or 2,048 actions in one outage stays, as a limit. The test that expected no limit contradicted `aFullKeeperDropsNoCopyAndTakesMoreOnceTheyAreMovedAside`, and is deleted.

# 370: What a release must already tolerate

## The problem

After 0.3.0 the venue never stops, so the next release arrives by a roll, and may be rolled back. Whatever the older binary does wrong then can never be mended.
The scratch release of [228](228-a-scratch-release.md) had passed, but it added only what the core writes, and a roll is over before most things happen in it.

## The method

We listed what the next release is to add: stop orders, tags, API keys, amended listings, mass quotes, auctions, staff roles, zones and a standby. For each we followed the new bytes through every reader of this release, in two
situations: a mixed cluster before the activation, and this release reading the archives after a rollback. The scratch release then got one more field in `SnapshotStart` and in every message between nodes,
and a test holds a cluster half on each release.

| Found | It would have | Now |
|---|---|---|
| Sequencers wrote their own schema's version into `TimelineStarted` | Made two releases number one entry differently | [V1](bugs/V1-an-upgraded-sequencer-diverged.md) |
| Replicas did so in their warnings to front ends | Made a front end find that two copies differ | [V2](bugs/V2-two-releases-could-not-feed-one-front-end.md) |
| A book's state was sent with the sender's length, unnamed | Ended snapshots of books in a roll, once an auction added a field | V2 |
| An unknown topic was taken for the role's usual one, and an unknown query for `VenueQuery` | Given a newer front end a wrong answer | Unanswered, and `UnknownQuery` |
| An unknown message of a feed was taken for a change of an order | Invented price levels from archived auction messages | Passed on as it is |
| A login had to have exactly today's length | Closed the link of a front end that names an API key | It may be longer |
| The history node starts from a snapshot that its database has reached | Failed a roll back that came right after the snapshot | The roll waits for it. We reasoned this, and never saw it fail |
| Messages among sequencers and between replicas had codecs of their own | Frozen them until a final version | In `links.xml` |

## What we left

| Question | Options | Chosen |
|---|---|---|
| Unknown keys in the cluster file | Ignore them, which hides typing errors such as a misspelt `keys`. Accept `zone` now, which would do nothing. Refuse them | Refuse. New keys are added after the roll, and `upgrade` gives a node that will not start its build back |
| The bodies of front ends' questions | Put all ten in SBE. Give any new form a new topic | New topics. They cost nothing now that an unknown one is safe |
| New clearing reports | Teach drop copy to skip them, which loses a report. Wait for the final version | Wait |
| Requests over 1,024 bytes, or with repeating groups | Raise the limit | Leave it. A quote of 30 orders fits in fixed arrays |
| Rejecting a poisoned login, logout or timeline | Mirror in the core what the sequencers did | Left to a mended binary. It is refused today, so a later version can add it |

## The run that failed and then passed

[228](228-a-scratch-release.md#runs-of-testingupgraderun) has a run that used up its 20 minutes in the third roll. Its logs are lost. We ran it again with a second cluster and others' tests on the same six processors, at a load average of over 200.
The first two rolls took 5 to 22 s a node. In the third, one process took 35 s to reach its first log line, a node took 80 s, and the sequencers went through five terms in 15 s. No node was stuck, and we ended the run.
So starvation alone gives that picture. V1 was present in the failed run too, and made each roll depend on a fetch of a checkpoint. We cannot tell whether it played a part.

Later runs had the history node too, at 2,000 orders a second on six shared processors.

| From | Result |
|---|---|
| A commit | The scratch release did not compile, after a change to the core. We mended its script |
| The commit 2ca407f0 | Passed. The longest wait of 683,882 orders was 658 ms, and none was refused or rejected |
| An archive | No node started ([V4](bugs/V4-the-archive-lacked-a-jar.md)) |
| The archive of 0f836b98, partly beside the whole test suite | Passed. The longest wait of 1,046,115 orders was 626 ms, and none was refused or rejected |

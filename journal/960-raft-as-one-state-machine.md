# 960: Raft as one state machine

## The problem

The code that decides whether an order survives is shared among several threads, under the lock of a Ratis server that we reach into by reflection. So the simulation cannot run it, and a failure such as [P11](bugs/P11-no-leader-just-after-an-admission.md) cannot be replayed.
We wrote an engine with no lock, clock or file, which is meant to keep today's messages and files. [Journal 1040](1040-the-sequencer-runs-its-own-raft.md) says how the product came to use it. At first it was `experiments/own-raft`, which commit 61da1fc0b has with these tests. It had 1,755 lines, and its largest file had 233.

## Choices

Only the chosen side of each was built, so the verdicts are reasoned.

| Question | Chosen | Rejected |
|---|---|---|
| How do messages and writes leave? | By calls to an `Outbox` and a `LogStore` that never block or call back | A batch that the driver takes, which would have to be allocated or pooled |
| Who knows the members? | The store, from its log alone | A copy that appends update, which is how Ratis came by [D25](bugs/D25-a-late-append-undid-a-change-of-members.md) |
| How is a completed write named? | By its index and the number of the last cut | By its term and index. An entry can be cut and appended again, and the first write's report would then stand for the second |
| What does a leader do that is elected in the middle of a change? | It goes straight to the new voters, as Ratis does, so a change is of one member | Finishing the joint entry, which allows larger changes. Mixed groups would then have two behaviours, and the model of members covers one |
| How far does a probe go back after a mismatch? | One entry, as today | A whole term, which is quicker. But the stamps would then be compared before the point at which a foreign log parts from ours |
| How are earlier voters confirmed? | The whole majority is asked twice, together | Today's way, which asks after each vote. With seven voters that takes four round trips in a row, and this takes two |
| How are bugs planted? | By replacing text in a copy of the source | Switches in the engine |

The engine also compares stamps at every probe, where today's follower does so once for each opening of its log. That needs no state.

## Results

Ten thousand seeds pass, with three, five and seven voters and the product's `RejoinGuard`. They hold 9,471,450 commits, 165,260 leaders, 48,528 changes of members, 34,736 fetched checkpoints and 30,737 lost or old disks.

After the last fault, the first commit took 40 simulated ms at the median, 1,512 at p99 and 3,844 at worst. **That misses the 2 s that we want,** and the test allows 10.
The seeds have no `LeaderWatch`, so elections wait for the fallback timer, whose rounds last up to 4 s when they keep running out. That is the likely cause, but we did not read the slow seeds.

A million entries among seven members allocate 0 bytes, without escape analysis. That is the engine alone, with no codec or disk.

A follower and voter gave the same answers as a real Ratis server to 10,000 random messages, after three differences had shown:

- Ratis's answer to an append names the term that it had before the append. We left this difference, and the comparison allows for it, since either leader asks only whether that term is later than its own.
- Ratis gives its vote to a late request from the member that already leads the term. The engine now does so too.
- Today an unknown candidate gets a vote only in a later term. The engine gave it in the present one too, and no longer does.

## Planted bugs

Each of the 28 is caught, by a scene with one engine or by the seeds.

| Planted bug | A scene fails | Seeds of 500 that fail |
|---|---|---|
| Floor: votes ignore it | Yes | 18 |
| Floor: leaders below its term are followed | Yes | 0 |
| Floor: a member below it stands | Yes | 2 |
| Floor: a member stands in a term below it | Yes | 0 |
| An empty log's vote counts | Yes | 0 |
| Canvass: voters are not confirmed | Yes | 0 |
| Canvass: lives are not learnt first | Yes | 0 |
| OneShort: before the term's first commit | Yes | 0 |
| OneShort: the follower does not wait for its disk | Yes | 12 |
| OneShort: an earlier leader's word is kept | Yes | 0 |
| previousStamp is not compared | Yes | 0 |
| previousStamp is not sent | Yes | 0 |
| Members: the new voters decide alone | Yes | 413 |
| Members: a change begins before the last is committed | Yes | 0 |
| Members: a leaver stands | Yes | 0 |
| Members: an unknown candidate is refused | Yes | 0 |
| Members: a leaver gets its removal at once | Yes | 0 |
| A pre-vote puts off the voter's timer | Yes | 2 |
| A handover does not hold input | Yes | 0 |
| A successor stands without the whole log | Yes | 0 |
| The call ID is not compared | Yes | 0 |
| A heartbeat acknowledges unsynced entries | Yes | 500 |
| An append is acknowledged before it is synced | Yes | 500 |
| A write from before a cut counts | Yes | 0 |
| A vote leaves before it is saved | Yes | 500 |
| A member votes twice | Yes | 1 |
| A shorter log gets a vote | No | 309 |
| Older entries are committed by their copies | Yes | 0 |

## What we got wrong

We expected random faults to find most planted bugs. With only the checks of leaders, commits and progress, 500 seeds caught 8 of the 28. We then added checks that a commit is on a majority of disks, and that a vote or an acknowledgement is on its sender's disk. With those they catch 10.
So the passing seeds say little about the other rules, each of which rests on one scene by the engine's own author. The seeds never make a foreign log, and never deceive the guard, behind which the rule about an empty log is a second defence.
The independent checks need faults that are aimed at elections and at changes of members.

The seeds did not show P11. They run neither Ratis nor `LeaderWatch`, so that says nothing about its cause.

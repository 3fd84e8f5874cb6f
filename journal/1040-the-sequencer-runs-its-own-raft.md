# 1040: The sequencer runs its own Raft

## The problem

[Journal 960](960-raft-as-one-state-machine.md) left an engine without a store, a codec or a driver. The venue still ran a Ratis server, into which it reached by reflection at 17 places, and no simulation could run the code that decides whether an order survives.
The switch had to change no byte that release 0.5.0 reads, so that a venue rolls to it and back.

## Choices

Only the chosen side of each was built, so the verdicts are reasoned.

| Question | Chosen | Rejected |
|---|---|---|
| Who reads and writes Protobuf? | A reader and a writer of the few fields in use, which work in place. `WireTest` holds their bytes against Ratis's classes | Ratis's classes, which allocate for each entry and copy each frame. Only the migration from 0.2.0 still needs them |
| Where are recent entries? | In one ring of bytes, from which followers are fed without a copy | An object for each entry |
| Who writes the log? | One thread, as before | The consensus thread, which saves a wake-up. A member with a stuck disk must go on answering |
| Does a vote wait behind entries? | No, but an entry waits for the vote of its term | One order for all writes, as the engine first asked. A follower with a stuck log could then not vote, and `SlowDiskTest` needs its vote |
| How is a vote saved? | Over the old one, in a file of 64 bytes, with one fsync. It is replaced instead if a backup links to it | A new file, a rename and two fsyncs |
| What if that fails? | The process stops, as for any failed write | Trying again, as 0.5.0 did |
| Who takes the steps of a handover or a change of members? | The consensus thread, at each survey | Threads that sleep and look again, which no simulation can run |
| Who forgets compacted entries? | The consensus thread, so that the engine reads its log without a lock. The files go in the background | The checkpoint's thread |
| What does the simulation replace? | `RaftStorage` and `LogDisk`, to which an entry is only bytes | The whole store, which would have left the ring, the rounds and the cuts untested |

The throwaway group that each member led at its start is gone too. It loaded Ratis's classes, and the warm-up already leads a real group.

## What the checks changed

[The simulation](../docs/simulation.md) was written by somebody who did not write the engine. It found one fault of safety, which 0.5.0 has too ([RF1](bugs/RF1-an-unstamped-probe-vouched-for-a-foreign-log.md)), two needless waits ([RF2](bugs/RF2-the-lead-went-back-to-a-stalled-disk.md)), and four ways in which elections were slow to end.

| Scene | What happened | The mend |
|---|---|---|
| Fsyncs take 700 ms | A voter's timer ran out while it saved its vote, so it stood against its own candidate, for 10 s and more | The timer stands still meanwhile, and is then put off by as long again |
| A link opens during a round, or a round is lost | The candidate waited for its timer, for up to 1.6 s | It asks again on the new link, and `LeaderWatch` may begin a pre-vote after a lost round |
| Two timers run out within a round trip | Both pre-votes were granted, and the vote split three times in a row | The lesser candidate gives way |
| Five or seven hosts withhold two thirds of their time | Voters deserted the winner while it confirmed them, for 6.5 s | It repeats its request meanwhile, and a voter refuses others' pre-votes |

Fuzzing the reader found that an append could name its previous entry after its entries, and so pass the check that they follow it.

## Results

Both builds ran in turns on a quiet machine with 32 processors, at 300,000 requests a second. The workload was `failover.toml`, cut to 20,000 sessions, 200,000 resting orders and two phases of 18 s, with four faults of the leader. Every run passed, with no election that no fault had caused.

| Worst wait in ms | Ratis, at efcbfb42 | Our own |
|---|---|---|
| A handover | 56, 84, 44 | 74, 46, 40 |
| A kill | 66, 60, 65 | 74, 51, 62 |
| A pause | 442, 381, 368 | 364, 335, 380 |
| An isolation | 439, 337, 336 | 359, 337, 334 |
| p50 between faults | 12.8, 12.0, 9.0 | 17.5, 9.3, 9.2 |
| Processor time of the venue, in µs a request | 48.2, 46.3, 42.0 | 44.7, 41.7, 41.6 |
| Seconds that the host withheld | 44, 34, 1 | 114, 1, 1 |

So the switch is no slower, and these runs show no gain either: the three on a host that withheld nothing are alike. What it gains is that a failure can be replayed.

Three sequencers in one JVM, with about 900 small entries a second, were counted once for 10 s on each build. The processors were full, so the times are rough.

| For each entry, over all three | Ratis | Our own |
|---|---|---|
| Bytes that the consensus threads allocate, surveys included | 24,107 | 4,991 |
| The same for the log's and the stream's threads | 1,545 | 279 |
| Processor time of those three kinds of thread, in µs | 1,222 | 976 |
| Threads in the JVM | 56 | 31 |

The engine allocates nothing for an entry, which `RulesTest` checks. Most of what is left is probably the surveys, which were not counted apart.

`WrongRelayTest.norDoesItStayWhereThatRelaysStreamEnds` and `SlowDiskTest.aStalledFollowerIsSentLittleAndCountsAgainOnceItsDiskIsBack` had failed under Ratis on a host that withheld most of its time.
Each passed one run on two shared processors, in a JVM that was stopped for three quarters of the time, in spells of up to 290 ms. We did not try Ratis in that scene.

The outsider's `power` held on a quiet machine. An earlier run, on full processors, had late outcomes and a late feed, and no other fault.
Its `wilder` held, before the mends of RF1 and RF3. So did its `members` with sequencers of both releases, each of which opened the other's disk at every start. `MixedSequencersTest` does that in the middle of a change of members too.

## What we got wrong

- We meant to leave out the lock in the log's directory, since a node locks its own. That lock is a shared one, and keeps no second process out.
- The first mixed run of the outsider failed, because its model expected version 6 of a venue that ran version 5.

## What was not done

**The second write stays.** A sequencer still forces its entry and then its mark. Stamped sectors would do with one write, but 0.5.0 could not read such segments, the tests of damage know the present format, and a disk that forgets its last write would go unnoticed.
Writing the mark beside the entry would make every power cut look like damage. Writing it after the acknowledgement would bring back [X4](bugs/X4-damage-on-every-holder.md).

**[K30](bugs/K30-a-follower-that-has-just-come-back.md) stays.** The engine could let a follower acknowledge across a gap, but that follower could make no block, and relays need two sequencers' word.

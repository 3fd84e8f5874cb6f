# 210: History has an identity

## The problem

D30, D31, D34 and R32 were each found by a test of the previous fix. In all four a node took blocks of another cluster, or of a branch that had been given up. The hash chain shows which block follows which,
but at a fork both branches follow. So we had given trust to processes: a relay was "vouched for", a sequencer noted what it had fetched, and files were judged by their times. Each restart or silence opened another hole.

## Options

| Option | Verdict |
|---|---|
| Another patch for each hole | Four rounds of that each left one |
| Use Raft's term as the name of a branch | Two restores of one backup go through the same terms |
| A counter that an operator raises at a restore | Two restores choose the same value, and old disks fork history with no operator |
| A new ID at every election | Every failover would then end every connection, deadline and price |
| A random ID whenever history *can* have forked | Chosen |

## The design

History can fork only if the sequencers go on from their disks alone. So a leader continues the timeline if at least half the members have applied a live leader's input since their processes started. Otherwise, and after an `override`, it begins one.
A timeline never forks, so a timeline and a number name one record. The table of timelines then judges any block or file at once, with no need to have the blocks between.

Relays take the table from a majority of sequencers. Sequencers fetch into `incoming/`, and move blocks to `stream/` once a digest has proved them. The cluster's ID is in every directory and every handshake.
That replaced origins, landmarks and the note of what was fetched.

## Checks

`docs/models/timelines.pml` lets any node come back on any disk that it ever had. It has seven switches, each of which removes one rule and must then fail. `ForkedHistoryTest` forks history in the simulation.

## What we got wrong

At first a relay counted the sequencers that reported the same newest ID, and adopted the table of the first of them. A sequencer with damaged memory can begin the right timeline at a wrong number, and its table made the relay
move committed records aside. Now the whole table must agree (`AbandonedBranchTest.oneSequencerCannotMoveTheStartOfATimeline`).

## Cost and limits

A cold start that loses nothing looks like a restore, so it too closes every connection. If every disk that knew a timeline is lost, nothing shows that it existed.

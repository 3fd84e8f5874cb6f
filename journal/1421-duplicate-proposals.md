# 1421: Keeping back proposals that another replica has made

## The problem

Every risk replica proposes every liquidation. In the target's worst seconds proposals were a third of the records, and three quarters of them were copies or out of date ([1280](1280-where-the-targets-time-goes.md)).
The copies are also what liquidates when the prompt replica dies, so they may go only if that costs no time.

## Options

| Option | Verdict |
|---|---|
| [Each account is one replica's first](../experiments/proposers-in-turn) | It saved nothing in its one run, since a replica that is behind cannot see that the first has acted. It delays a third of the liquidations while a replica is away |
| The leader drops a second copy | Not built. The sequencers would have to read what they sequence, and could not tell a copy from a retry |
| One replica proposes, and the others wait for its heartbeat to stop | Not built. That costs at least a heartbeat of 250 ms, and a replica that beats but proposes wrongly would silence the rest |
| **A replica looks ahead in its relay's memory, and keeps back what is already there** | Built, and [not kept](../experiments/duplicate-proposals). Its liquidator goes on as if it had sent everything, so there is nothing to take over |

A proposal is kept back only if another replica's with the same account, book and count is in the sequence beyond the state on which it rests. Nothing is kept back below 1,000 proposals a second.

Replicas that keep up propose at the same moment. So one that loses more than half of its races waits, for up to 30 ms, and then loses them all. It waits only while another's proposals have come in the last 30 ms, and that is all that a death costs.

The core puts the names of even an ignored proposal in line for deleveraging ([780](780-lines-for-deleveraging.md)). A proposal that would add names is therefore stored, and is sent before any later one of its line that does go.

## What it gains

In the patch's `DuplicateProposalsTest` one price puts 20,000 accounts under. Three replicas send less than one and a half times what one does, and when two die halfway, the last account is liquidated within 30 ms of when one replica alone would have done it.

These are checked runs of `liquidations.toml`, which has two risk replicas, in turns on one machine of 32 processors. The second build also had [the archive's radix sort](1422-what-sheds-on-one-machine.md#processor-time).

| | Before | After |
|---|---|---|
| Thousands of proposals | 323, 308, 304 | 266, 269, 258 |
| Liquidation's p50, in s | 1.64, 1.62, 1.60 | 1.68, 1.64, 1.63 |
| Its p99 | 5.9, 6.2, 5.1 | 6.0, 5.2, 5.3 |
| Processors of the two risk roles | 0.62, 0.69, 0.61 | 0.77, 0.73, 0.69 |
| The orders' p99, in ms | 19, 20, 20 | 40, 56, 23 |
| Seconds that the host withheld | 0.3, 0.3, 0.4 | 0.7, 6.2, 0.4 |

**That is 15% fewer, where we had expected half.** The deciding threads were no less busy, and the orders' p99 was worse in all three pairs, for a reason that we did not find.
We think that these proposals are mostly not copies. Accounts wait for bids there, and each replica gives a new bid to the accounts that are first in its own queue.

## On the target

One run of `target.toml` with it, at b521ff279, made 1.06 million proposals in the fall. The next two runs on [the same machines](1420-the-targets-last-runs.md) made 1.19 million with 0.5.0, and 1.49 million with this release and no patch. Later runs of both made 1.4 to 1.7 million.
But with the patch, two of the three risk replicas ended the fall 4.8 and 6.2 million records behind, against 0.4 and 2.0 million without it. The run executed more, so they had more to do, and a replica that is behind has yet to make its proposals. Liquidation's p99 was 3.5 s.

## Why it was not kept

It saves at most a third of the proposals, and one that is ignored costs a deciding thread little. No run showed a quicker venue that the hosts do not explain, and three showed a worse p99. That does not pay for a second reader of the stream on the path of liquidation.
What is left to try is that a replica counts the bids that others' proposals will take, which is where we think that the rest come from.

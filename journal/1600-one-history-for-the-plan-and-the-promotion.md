# 1600: One history for the plan and the promotion

## The problem

A promotion undid 899 confirmed orders under "Lost: Nothing" ([OT2](bugs/OT2-a-promotion-dropped-what-the-logs-held.md)). The planner and the sequencers each worked out where history ended, from different nodes, and both took a stream's end for durable. Only a Raft log is. Nothing kept the old site from adding to those nodes meanwhile.

## How a log's last records reach the new site

| Option | Verdict |
|---|---|
| Force every stream before an order is confirmed | A second fsync on the order path, and it still misses an entry that a survivor has not heard to be committed |
| Keep the best log, and force new members into it | The best log may be the arbiter's or the old site's, so it would need a way to ship logs between histories |
| Have the best log's holder apply it to its own stream, as if it were committed | It needs no message. But a stream would hold records that are not committed, on which relays, greetings and the check for lost logs all rely. A plan could not do it, since a plan changes nothing |
| **Ask each sequencer for the blocks that its log gives after the furthest stream** | Chosen. It changes nothing, so the plan is the same function as the action |

A tail counts only if it follows the stream's last digest. Logs are ranked as in an election, and not by length. A promotion names the digest of its last record, so two sequencers cannot take different tails of one length.
The promotion discards the logs, and a sequencer saves its checkpoint before it moves the fetched blocks into its stream. So the tail is first saved in a file of its own.

`recover` shows what the sequencers answer, and `--confirm` gives up if they answer otherwise behind the fences.

## The fence

| Option | Verdict |
|---|---|
| Raise the arbiter's term to the promotion's, as in Paxos | The old leader would adopt that term from the refusal, and front ends would take it for a promotion |
| A fence that only the end of the promotion lifts | Safe with no clock, but an interrupted command would keep a returning site from trading for good |
| **A fence on disk that the command renews, and that lapses after two minutes** | Chosen. Once most of the site's sequencers have the promotion, their greetings end the arbiter's old life anyway |

It shuts out only terms of fewer promotions, so the promoted site needs no step to lift it. [`fence.pml`](../docs/models/fence.pml) checks it, without the lapse.

## A wrong guess

The report of [OT5](bugs/OT5-the-arbiter-never-heard-of-a-promotion.md) blamed links that never greet again. They do, when a sequencer takes the promotion. The arbiter was counting a majority of six where it should have counted one of three.

# 461: Which site is the venue

## The problem

After a promotion there are two sets of three sequencers, each a majority by its own log. The old set may start again before it hears of the new one, and begin a timeline that is later than the promotion's.
The rules that we had would then fail: "most of the cluster file" is a tie, and a relay takes the table of whichever majority it hears, so a promoted relay could give up the venue's own records.

## Options

| Mark a promotion by | Verdict |
|---|---|
| Nothing: the later timeline wins | The old site's cold start wins. `promotion.pml` shows it with `-DLATEST_WINS` |
| A count in the sequencers' greeting | Relays need it too, and it would have to be kept in step with their tables on every disk |
| A jump in the Raft term | Terms spread through any refused message, so the old site could take on the new site's rank |
| A negative ID for the timeline | Chosen. Every node already keeps and sends the table, whose layout cannot be appended to, and no earlier ID is negative |

Terms jump as well, but only so that submitters prefer the new leader. Nothing safe depends on that.

## How the sequencers agree on it

The first plan was `put-back` on one sequencer and `override` on the others, with a mark that tells the leader the cause. Two runs of an interrupted command could then leave different checkpoints at one place in the log.
Now the command chooses the timeline's ID, and each sequencer makes the same checkpoint, whose table already names that timeline. Two attempts are so two histories, which do not speak to each other. It needs no restart and no mark.

## What we got wrong

- At first, one sequencer that named a promotion superseded the old site. If the command had reached only that one, and the operator went back to the old site, it would have stopped a venue that had traded for days.
  We saw that while writing the model, where it is `-DANY_PROMOTION`. The timeline must now have begun, or a majority must name it.
- A standby's sequencer that restarted without a leader forgot that it stood by, and could advise `put-back`. It now remembers, and refuses that and `override`.
- We let the promoted witnesses take over as any do whose predecessors have fallen silent. But an old site that was only cut off had attested numbers beyond the fork, and in the outsider's run with seed 4706 that fenced two sound replicas.
  They now take over at the promotion's record, and what the old ones have said is forgotten.
- Relays' `abandoned/` was to be the list of what was lost. A killed relay lacks its last tenth of a second, which is about all that a promotion loses. So the old sequencers number their Raft logs before they halt.

## What it does not do

An old site that starts while it cannot reach the new one trades. It could wait for the standby's word, but then a lost standby would stop the venue after every power cut. The operator's confirmation stands in for a third site.

The model has 564,239 states with six records, and fails with each of four rules taken away. It takes Raft and the rejoin guard as their own models show them.

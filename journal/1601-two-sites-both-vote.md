# 1601: Two sites both vote

## The problem

Two sites without an arbiter lost confirmed orders under default settings ([X2](bugs/X2-an-old-site-served-clients-within-reach-of-the-new.md)). The argument that this could not be helped rested on promise 140, that a standby never stops the venue. Promise 3, that nothing confirmed is lost, outranks it.

## Options

| Option | Verdict |
|---|---|
| Keep the members at one site, and hold output until a standby relay has forced it | A second mechanism beside Raft, with its own state in every witness |
| Refuse a file with two sites and no choice | Today's files would stop opening |
| **Three and three vote, unless the file has `accept_unbounded_loss`** | Chosen. It is the arbiter's code with no arbiter: `bothSitesVote` has replaced `hasArbiter` nearly everywhere |

Release 0.6.0 would let a standby's sequencer keep the lead without moving the witnesses. So an existing venue gives the votes only when cluster version 7 is final, which is also the time for an operator to choose otherwise.
If one site has more sequencers in the file, only as many as the other's vote.

## What it costs

Every order waits for a round trip to the other site, and the loss of either site or of the link stops trading until an operator promotes one.

The wait has not been timed yet. `testing/standby/cost` does that.

While an operator replaces one member with another, one site has a majority for the length of a step. After a promotion the venue is stored at one site until the other returns.

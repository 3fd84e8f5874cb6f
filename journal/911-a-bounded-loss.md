# 911: A bounded loss for sites that are far apart

## The problem

With [an arbiter that votes](910-the-arbiter-is-a-voter.md), each order waits for a round trip to the nearer place. A venue that has no place near its site may prefer to lose a stated time.

## Options

| Design | Verdict |
|---|---|
| Release what the site's own sequencers have, while all seven still vote | The failover would stay automatic. But sequencers would apply entries that a later leader may overwrite, which nothing in them allows. Look at it again when the consensus is ours |
| A lease with messages and a file of its own at the arbiter | A new protocol, for what relays already do |
| **The arbiter is a relay, and the leader keeps within a set time of some relay outside its site** | Chosen. A relay already reports how far it has got, already passes the stream on, and already keeps on disk which promotion it follows. So this took one class, `LossBound`, and no message |

The lease is implicit. When a relay elsewhere has all that the leader had logged by some moment, the leader may log until `max_loss_ms` after that moment. Only the leader's monotonic clock is used.
A pause of the leader cannot stretch it, since the check comes before each entry.

## What it does not do

A promotion still needs an operator. It loses confirmed orders and closes the books, and we did not want a program to decide that.
Nothing fences the arbiter while `promote` runs. An old site that reaches it again in those seconds can confirm more than the bound, so the command still asks whether that site is stopped.

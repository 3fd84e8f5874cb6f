# 168. Conflated levels are the best twenty, ten times a second

**Problem.** The view of price levels had one message for each of the feed's. The 5,000 level subscribers of `audience.toml` were therefore owed 100 million messages a second.

**Method.** [The experiment](../experiments/conflation) plays five seconds of that workload through a core, which makes 345,000 feed messages a second, and works out what those subscribers would be sent. For the two conflated forms it also
times the least that subscribers must do: apply the changes to books of their own, or keep the newest message. It has no sockets. There was one run, on a busy machine.

| Option | Messages a second | MB a second | Subscribers' processors | A subscriber that moves or reads slowly needs |
|---|---|---|---|---|
| Every change | 100,004,325 | 6,200 | Not timed | A replay |
| Every level that changed, each 100 ms | 50,000, with 11 million levels | 182 | 0.13 | The changes that it missed, or a snapshot |
| **The best 20 levels of each side, each 100 ms** | 50,000 | 35 | 0.002 | Nothing but the next message |

Both conflated forms are affordable, and need the same 50,000 writes. We had guessed that subscribers would spend three times as much on the second as they do.

We chose the third for what it lets us leave out. Each message stands alone, so there is no snapshot, splice, backlog or replay. A client cannot build a wrong book. What a subscriber is sent is bounded whatever the
market does, whereas the second grows with the number of levels that somebody chooses to touch. The price is that it shows neither deep levels nor trades. The Levels view still has both, so it stays.

## Checking it

The checker builds the best levels after every message of the model's feed and keeps their hash. A subscriber records the number, record, time and hash of each message. That is stricter than the sums over runs that it replaces
([150](150-the-benchmarks-new-contract.md)), since it names the message that is wrong.

A message's own time stamp would hide starvation: a front end that sent one fresh message a minute would never look late. So the load measures from the stamp of the message before. On a quiet book that overstates the wait by up to
the half second between index prices. It is how the starved thread of [167](167-feeds-from-front-ends.md) was found.

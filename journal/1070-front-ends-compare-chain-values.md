# 1070: Front ends compare the witnesses' chain values

## The problem

A gateway sent a response only after it had heard another witness's attestation. That is one of an order's seven crossings ([540](540-seven-hops.md)), and it wakes the replica's thread and then the gateway's.
[248](248-witnesses-stay-behind-the-relays.md) had put the gain at 3 to 5% on one machine, and a prototype at 15% with half a millisecond between nodes.

## Options

| Option | For | Against |
|---|---|---|
| The prototype: three links, and the desk compares bytes | Any two witnesses will do | Half as many bytes again from every gateway, and a third copy to read. Equal bytes are a weaker test than equal chain values: two cores that are wrong in different ways can both reject an order. Answers and gaps need a second mechanism |
| Three links, of which one sends only chain values | The same, with few bytes | A third packet for each entry and desk, and a new kind of link |
| Each batch has the chain value of every record | Batches need not end alike | 8 bytes a record on every link, which we reckon would add 40% to the bytes at peak |
| **Two links as before. A batch has the chain value of its last record, and says how far its sender has certified** | It is the certifier's own test. No more copies. Everything above `Source` is unchanged, so gaps, questions and second copies work as they did | It gains only if both linked witnesses are prompt and end a batch at the same record. Otherwise the order waits for certification, as it used to |

Batches mostly do end alike, because a core that keeps up stops at the end of a block. When they do not, the proof comes in a small frame of its own, or with the next batch.

Four things had to be added to the idea.

- **Answers stay certified.** Output stops at the place of a look until that record is certified. So the gateway's own logouts, and the checks of passwords, rest on certified state as before. A replay waits in the desk behind the output that it reflects.
- **Witnesses change.** A replica runs ahead only if it is one of two or three witnesses, and the record that made them so is certified. The desk needs no list of witnesses.
- **Front ends of 0.5.0** do not say that they compare. While one is connected, that role stays behind the certifier.
- **A witness's note of what it has applied** was written after publishing, and before attesting. A batch is now an attestation, so the core's thread writes the note before anybody has the record. Otherwise a witness that died in between could have voted to reject a record that a client had heard of.

Market data runs ahead in the same way, or a trader would hear of a fill one crossing further ahead of the feed. What is already certified is sent in a batch of its own first, so nothing waits longer than it did.

## What it gains

[The designs](../experiments/path-steps) took turns of 0.8 s within each of three checked runs of `spot.toml`, on one machine with 32 virtual AMD EPYC processors and no other work. The sequencers still ran on Ratis, and the load sent each request when it was due.
The host withheld 3.0, 0.4 and 0.2 s. Each row adds to the one above, and times are in ms.

| At 40,000 a second | p50 | p99 | Market data's p50 | Processors |
|---|---|---|---|---|
| Before | 3.57, 3.01, 2.82 | 9.0, 5.7, 5.1 | 2.87, 2.36, 2.16 | 7.5, 6.8, 6.6 |
| Front ends compare | 3.34, 2.99, 2.76 | 6.2, 5.3, 5.1 | 2.63, 2.33, 2.11 | 7.8, 7.3, 7.0 |
| [The core publishes](1071-an-idle-core-publishes.md) | 3.31, 3.01, 2.73 | 7.2, 5.9, 4.7 | 2.63, 2.31, 2.07 | 8.0, 7.4, 7.0 |

| At 1,000 a second | p50 | p99 | Market data's p50 | Processors |
|---|---|---|---|---|
| Before | 2.43, 1.99, 1.82 | 4.5, 3.7, 3.1 | 2.21, 1.90, 1.71 | 3.9, 3.4, 3.0 |
| Front ends compare | 2.41, 1.93, 1.83 | 4.2, 3.1, 3.2 | 2.19, 1.83, 1.77 | 3.9, 3.3, 3.1 |
| The core publishes | 2.28, 1.87, 1.79 | 4.5, 3.7, 3.7 | 2.18, 1.75, 1.67 | 4.1, 3.4, 3.3 |

**On one machine, comparing takes 0 to 6% off p50, and costs 4 to 8% more processor time at 40,000 a second.** That is probably the proofs, each of which wakes a gateway and a desk. [248](248-witnesses-stay-behind-the-relays.md) was right about loopback.
We keep it for the crossing, which `OrderPathTest` counts: six where there were seven. It has not been timed on separate machines.

Market data's lag counts from the leader's stamp, so only its changes compare with an order's wait. At 40,000 a second it gained as much as the orders did, to within 0.05 ms. At 1,000 it gained 0.12 ms less in one run, and as much in the other two.

At 300,000 a second from 60,000 sessions there was one run, from which the host withheld 108 s, and in which market data did not yet run ahead. Both steps together changed p50 from 9.8 to 9.3 ms, and the processors from 15.3 to 14.9. That shows only that nothing large was lost.
The bytes grow by 16 for a batch, and by a frame of about 80 for a proof that goes alone. A core that is over 1,024 records ahead of the certifier, as in a crash, sends neither uncertified batches nor proofs. **No crash was timed.**

Holding a proof back for a millisecond, in case the next batch can carry it, made no difference that those runs could show.

## Wrong guesses

- We first aligned the phases by the first outcome, but the load rehearses before it starts. So the first three runs mixed their phases. The one at 300,000 a second had the same rate throughout, and is the only one used here. Its figures include some of the warm-up.
- We tried to time the designs on a machine that others were using. Equal designs differed by a factor of two there, even in turns.

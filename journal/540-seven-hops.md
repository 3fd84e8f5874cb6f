# 540: On separate machines, an order's time is mostly its seven hops

## The problem

With a machine for each node, an order took 20 ms at 300,000 a second, where a bare echo took 1.1 ([480](480-the-target-on-separate-machines.md)). That looked like many needless round trips.

## The count

| | Count | Which |
|---|---|---|
| Crossings of the network | 7 | Client, desk, leader, follower, relay, another witness, desk, client |
| Fsyncs in a row | 1 | The leader's runs beside the followers' |
| Threads woken | 14 | Two of them are the client's |
| Windows that could stop and wait | 1 | Four entries in flight ([541](541-fewer-entries.md)) |

[The trace](../experiments/hops) then timed each step, on virtual machines whose links are tunnels. Our own machine's kernel has no `netem`, so nothing here was reproduced on loopback.
This is one window of 15 s at 280,000 a second on Zen 3, in ms, for orders near the median. The designs below took turns in it.

| The two hops of clients | The five between nodes | Waiting for the core, and deciding | Two disks, and the second commit | Waiting for an entry | The load's own lateness | All other threads |
|---|---|---|---|---|---|---|
| 5.2 | 8.0 | 2.6 | 1.1 | 0.4 | 0.7 | 1.6 |

**The wrong guess was that there were needless round trips.** Under that load a bare echo between an idle machine and a node took 1.6 to 4.1 ms, and a hop has a busy machine at both ends. A machine's tunnel costs about 15 µs a packet and 4 ns a byte,
as fitted roughly to the machines' processor time, and all its traffic shares one queue. In the earlier runs nearly all of the tail was in the clients' two hops, where the echo's own p99 reached 57 ms. In this one it was the wait for the core.

## What was tried

All designs took turns of 0.6 s within one run of 60 s. The tails are left out, because a few stalls of the core decided them. Designs that should be equal differ by up to 1 ms, so the totals prove little, and the hops are the better evidence.

| | p50 | Follower to relay | Gateway to desk | Verdict |
|---|---|---|---|---|
| As in 0.3.0, but for CUBIC | 21.3 | 1.69 | 3.26 | |
| Fewer statuses, and more entries in flight | 20.9 | 1.74 | 3.37 | Kept for the packets. No gain in time is shown |
| **And LZ4.** Each row below adds one thing to this | 20.0 | 1.62 | 2.87 | Kept |
| Relays hear attestations every 10 ms | 20.7 | 1.50 | 2.95 | Kept at 4 ms, for the witnesses' packets. That value was not measured |
| Desks send once a millisecond | 19.8 | 1.63 | 2.89 | No gain |
| Entries are 2 ms apart | 19.7 | 1.59 | 2.73 | Kept ([541](541-fewer-entries.md)) |
| The load does not space entries | 21.0 | 1.61 | 3.01 | No gain |
| `O_DSYNC` in place of `fdatasync` | 20.3 | 1.56 | 2.82 | No gain |
| The stream is forced every 2 MB | 20.4 | 1.55 | 2.93 | No gain |
| Relays and witnesses spin | 19.4 | 1.54 | 2.83 | Not worth three processors on each witness's machine |

## LZ4

Blocks and entries shrink 2.2 times, at 700 MB a second. Compression is in the link, so entries, blocks, responses, feeds and history all get it from one class, and no file changes.
Each end says in its hello that it can open such frames, so 0.3.0 is sent none. Loopback is spared.

It adds about 0.1 ms in a gateway's thread, so on a fast network of real cards it probably costs a few tenths of a millisecond in all. Under TLS, somebody who both trades and sees the sizes of records between nodes learns a little about what shares a frame with his own orders.
Passwords travel in frames that are too small to be compressed.

## BBR

These machines use BBR, which holds a connection to four packets in flight for 200 ms in every ten seconds. One link was seen in that state, and in 8 s of a trace a follower got its entries over 36 ms late for just 200 ms.
A run with CUBIC had no such spell, and the same median. With packets of 1,500 bytes, four in a round trip could not carry the log at all (reasoned). Links between nodes now avoid BBR. Clients' connections keep the system's choice.
The first version was tried only as root. For any other user the refusal of CUBIC came as an unchecked exception, and no node started. They now get Reno.

## Not built

| | Gain, reasoned from the trace | Why not |
|---|---|---|
| Front ends compare the witnesses' results | 0.8 ms | [248](248-witnesses-stay-behind-the-relays.md) |
| The leader sends a block's body to the relays before the commit | 0.5 ms | It needs a second numbering that can be taken back, and loads the leader's link |
| A relay takes the first follower's word | 0.7 ms | One damaged sequencer could then feed every witness |

**Ratis's part is about 40 µs of an order's wait** ([351](351-what-the-sequencers-cost.md)). The goal of 25 ms at p99 is still missed.

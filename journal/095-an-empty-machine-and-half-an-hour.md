# 095: An empty machine, half an hour, and an installation

These had been reasoned about, or tried only on one machine (084). [382](382-faults-of-the-first-design.md) has the figures. Here is what they taught us.

**An empty machine waits for the whole retained stream.** One replica had loaded a fresh snapshot after 6 s, and then sat for minutes. Its relay fills its log
in order, and began 208 million records before that snapshot. One relay got 85 MB/s. The other got 19, with the sender's socket full, which is barely
more than the stream itself at peak. It arrived only after the load had ended, and the benchmark, which allows 90 s without progress, had reported the replica as
not recovering. With short retention the same start took 24 s. At the default of a billion messages it would be about 50 GB (reasoned).

| Option (reasoned; none is built) | |
|---|---|
| Short retention on relays, and `archive_stream` for history | Needs no code, but there is one setting for sequencers and relays alike |
| An empty relay starts at the newest snapshot | Relays would have to know of snapshots, and it would never hold the older history |
| Fetch from several relays at once | Helps only where one link is the limit |

**A full replay gains 585,000 records a second at peak.** To be live in three minutes from 150 million behind, it would have to replay 1.13 million a second, not 885,000.

**Late outcomes without a fault.** That run had waits above 2 s before any replica returned, and its control phase had a p99 of 457 ms, against 223 and 553 in the two
after it. So it says nothing about what a return costs the others. Two of its ten gateways lost about two cores each to the host, and those two logged nearly all the
"far behind" events. We did not look into the 37 late outcomes of the half hour.

**Memory creeps.** A witness's anonymous memory rose evenly from 544 to 650 MB. At the end a full collection left 546 MB, of which 408 were arrays of
longs and 122 the collector's filler, which is dead space. So garbage that waits for a full collection may be all of it, in which case it goes on up to the heap's
4 GB. We have no histogram from the start to prove that.

**The installation** was followed from the release archives, with TLS and an unprivileged user, on three loopback addresses: 23 nodes, a roll from the
previous build in 156 s, then a rehearsal, a switch and a rollback. One step was wrong: nothing made `/var/lib/meridian` before the founding sequencers were
started by hand. Those machines did not run systemd, so the units passed `systemd-analyze verify` and `systemctl enable`, and a script ran their command line.
**Their sandbox and restarts are untried.**

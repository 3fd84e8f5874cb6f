# 091: Faults on separate machines

**Problem.** On one machine a partition is a flag in a process, every disk is the same disk, and a kill leaves the page
cache. We ran the venue on 22 virtual machines, with the checker on, and made the faults from outside.
[382](382-faults-of-the-first-design.md) has the machines and the results. These are the failures.

**Who says that there was no quorum?** The harness could ask the nodes, but then a venue that stalled for no reason would
excuse itself. So whoever makes a fault writes the times down (`--outages`), and everything else is held to 2 s. That is
how the third failure below was found.

1. **Clients took their own logins for a rival's.** Our first layout had three load machines, whose network dropped about a
   fifth of their packets in a run that rose to 300,000 requests a second. Logins that clients had given up on arrived seconds later, and
   evicted their successors. Two evictions meant a rival, so 74 sessions ended for good. The client now counts the logins that
   it abandoned, and each explains one eviction (`Rivalry`).
2. **A leader that gateways could not reach kept the lead.** This was a known limit, which we thought exotic. But a partition
   takes hold one machine at a time. In one that took 1.2 s, the leader had lost most gateways and still had a follower.
   Gateways sent 35,000 sessions to the few that worked, and waits reached 4.7 s. Now a submitter that hears no leader for
   350 ms tells the other sequencers, and when most of a member's submitters say so, the leader hands over to it. Cutting the
   leader off from all replicas costs 481 ms. We rejected forwarding through followers (a second way in, with its own
   ordering) and complaining of slow commits (overload would cause elections).
3. **A new sequencer stopped the venue just by starting.** With an empty disk it told relays that all five in the cluster
   file voted. Relays believe the largest claim, so they wanted three of the two that were alive. Nothing came out for 2.5 s,
   until it was made a member, and but for that the stall would not have ended. A sequencer now claims no vote until the
   rejoin guard trusts it. The sequencer's own test of this change has no relays, so it had passed.
4. **The first gateway back took every client.** After a power loss of all machines it ran out of file descriptors, and could
   not answer on its admin port for two minutes. It now stops listening at `gateway_connections`. In the same run the harness
   asked two gateways for their last hash while they were still catching up; it now waits for them, as after its own faults.

**Not fixed.**

- **The backlog of an outage.** Clients go on sending without a quorum. After 3.5 to 5 s at 300,000 a second they hold over a
  million requests, which take about 3 s to work off. Orders among them are rejected, but a cancel waits its turn, and 5,400
  to 9,200 outcomes of 14 to 17 million came late. At 150,000 a second none did. A rejection costs nearly as much as an order,
  so the cure is a faster core, or letting a cancel overtake its session's expired orders.
- **One slow gateway.** In one run, waits on one gateway of twelve grew to 6 s over ten seconds before it sent its clients
  away. It began before that run's next fault. Its machine was among those that lost most time to the host, but we did not
  prove that to be the cause.

**Our own mistake.** One power-loss run declared its outage over 1.5 s too soon, because a script took no answer for "ready".

**Would the power-loss test notice?** With `fsync` replaced by nothing, the same fault left all three sequencers with empty
disks. They refused to serve and asked for an operator.

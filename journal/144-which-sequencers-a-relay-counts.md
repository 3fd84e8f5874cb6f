# 144: Which sequencers a relay counts

**Problem.** A relay needed a majority of the largest membership that any sequencer claimed, so that none could lower the bar by
itself. Any one could raise it. A member that is removed while it is cut off never receives the entry that removes it, and goes on
claiming five. With three real members and one of them dead, the relay waited for three votes for ever. It also counted the removed
member as heard, and so said that it was ready. A review found this; `RemovedMemberTest` shows it on real sequencers, where
the relay got no block in 60 s.

Readiness had a second hole, which `LostMajorityTest` shows. A relay was ready whenever another relay answered, so with two of three
sequencers stopped, five relays vouched for each other's health.

**Options** for the voters. Only the last was built; the others were reasoned about.

| Option | Verdict |
|---|---|
| A removed member keeps quiet once a leader disowns it | It may be unable to hear the leader while relays can hear it |
| Believe the leader | During an election there is none, and one sequencer could then lower the bar |
| Put the voters in each block | A relay needs the voters in order to accept a block, and old blocks name sequencers that are gone |
| Believe the newest list that anybody reports | One faulty sequencer could stop the stream, or lower the bar |
| Believe the newest list that a majority of those on it report | Chosen |

**Choice.** A status frame now carries the voters' IDs and the Raft index as of which they hold. A count was not enough, since it
cannot say that a sender is no longer one of them. The list is that of the sequencer's applied log, not Raft's newest: that can be
taken back, and a relay never returns to an earlier list. The price is that a change reaches a relay up to one status (100 ms) late,
during which it goes by the old list. Trading pauses for that long only if the old voters who remain are no majority of the old list.

A relay now reports `unvouched`, and is not ready, when it has had no block for 2 s and cannot show that the sequence has simply
stopped: for that it must hear a majority of voters, none of which has the next number. This covers too few sequencers, sequencers that
differ, and neighbours that are as stuck as it is. A relay that hears no sequencer but gets its blocks from a neighbour stays ready, because its
replicas lack nothing.

**What is left.** A relay remembers the list only while it runs. One that starts when it can hear nothing but removed members, who
make a majority of their old list, believes them until it hears the present ones. They can vouch only for committed blocks.

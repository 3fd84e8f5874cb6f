# 460: A hot standby site in the same cluster

## The problem

A standby was to follow within a second, never slow the venue, take over within five minutes, and allow a planned move that keeps the 2 s.
[373](373-no-standby-site-in-0-3-0.md) compared three designs, and found that only a hot site in the same cluster does all of that. We built that one, and neither of the others.
What was left to decide was how a node knows that it stands by, and how to keep some forty uses of "all nodes with this role" from counting it.

## Who stands by

| Option | Verdict |
|---|---|
| A flag in the cluster file | Every move and promotion would need a new file and a restart of every node |
| State in the core, such as the witnesses' site | Relays, sequencers and front ends have no core, so each would need a new message |
| The site of the last leader that the node has heard | Chosen. Every node that matters already has a link to every sequencer, so it took no new message, and a move or a promotion changes it by itself |

A node now works with `node.site()`, and the few that must see both sites use `node.cluster()`: links to sequencers, attestations to relays, and the last resort for a snapshot.
Six things are silent while a node stands by: reports of disks, its heap, liquidations, markers, the release of history, and its port for traders. `links.xml` did not change.

## What crosses the link

| | Options | Chosen |
|---|---|---|
| The stream | Each root asks the sequencers, which is two copies for each and work on the order path. One relay fetches for its site, which adds a hop and a switch. Each root takes one copy from a relay | The last |
| Attestations | As within a site, every millisecond and straight to each gateway replica | Every 10 ms, and only through relays, since a witness pays for each send |
| Snapshots | Copy each, at hundreds of megabytes every 30 s at peak. Or save at the main site's markers | The second |
| The sequencers' table of sessions | Raft learners, which the leader would feed and keep its log for. A replay of the core at promotion, as in a restore, which takes a replica's heap and up to 20 s. Or follow the relays, as `put-back` does | The last, in rounds of 5 s |

The saved table is a minute or two old on purpose. A relay forces its files only every 256 KB, so after a power cut a newer table could lie beyond the stream.

## What was run

`StandbyTest` is the runbook as one story. `testing/standby/faults` has keys, a standby that joins after history was dropped, a frozen and a cut-off standby, a roll, a promotion that is given up,
the loss of either site in the middle of a move, lost disks at the second site, and a restore of both. The kernel had no netem, so the 80 ms come from a TCP proxy with a window of 4 MB. It loses and reorders nothing.

The story's first run found replicas that diverged on every replay. Two new fields of `Rejected` were not written, and so held old bytes. That was no fault of the standby's, but only a replay from a snapshot showed it.

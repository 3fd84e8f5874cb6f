# 373: No standby site in 0.3.0

## The problem

A standby site is to follow the stream within a second, take over within five minutes with every book in cancel-only, and allow a planned move that keeps the 2 s. We asked whether any of that had to be in 0.3.0's formats.
Nothing below was built or measured.

## Designs

| Design | For | Against |
|---|---|---|
| A continuous [backup](372-backups.md) at the other site, and a restore | It exists, and cannot slow the venue | It loses a second or more. A restore copies days of stream to every keeper. Books open as they were |
| A cold mirror: the same node IDs on other hosts, whose directories a tool keeps filled | The witnesses need not change. Promotion is the end of a restore and a start | No planned move keeps the 2 s. The old site has other addresses, and never hears of the new timeline |
| A hot site in the same cluster: relays, replicas and front ends that run, and sequencers that do not vote | A planned move is `members`, `witness` and `transfer`, which exist. The old site hears of the timeline through its own links, and `abandoned/` lists what was lost | See below |

Only the third does all of it. It needs these:

- Remote nodes must count in none of the rules that let a node slow or stop the venue: the pace of gateways and of risk, the smallest heap, the disks' quorum, the two archives that release history, and the choice of roots and of a front end's replicas.
- Promotion must make the standby's sequencers the voters, from a relay's stream. `PutBack` and `InitialFiles` have the parts.
- The timeline's first record must name the new witnesses and close the books, since no operator can log in before output is certified. That is a new cause and new fields, in the core and in the model.

## The decision

It is left to a later release. New links, roles and fields can all arrive by a roll, and a new cause of a timeline by waiting for the final version ([370](370-what-a-release-must-already-tolerate.md)). So 0.3.0 needs nothing for it.

# 105: The console has no server of its own

**Problem.** The console is needed most when nodes are dying, so it must outlive any of them. And twenty people opening it
during an incident must not add to the incident.

**Options.** Reasoned, not built.

| | Load on a gateway | When a node dies |
|---|---|---|
| A console process | Constant | One more role to deploy twice, and the page still has to fail over |
| The page asks every node itself | Grows with the pages open | Nothing to do |
| Any node asks the others and shares the answer; the page picks one | Constant, and none while nobody looks | The page moves on |

**Choice.** The third. Pages prefer nodes for which no order waits. Admin ports let only their own cluster's pages read across
origins. The book is the one part that runs on a replica's thread: at most one look every 10 ms, on a market data replica, and
held until it is certified like any other output.

**Measured.** CPU of the admin threads, in ms a second, over 15 s: 18 nodes, 300 requests a second, a busy machine, and code
too little used to be compiled. One page is a real browser; the other twenty are a script making the same requests.

| Pages | Gateway | Witness | Sequencer | The node that is asked |
|---|---|---|---|---|
| 1 | 2.5 | 2.7 | 2.7 | 41 |
| 21 | 2.7 | 2.8 | 2.5 | 83 |

Of the script's 900 requests 2 failed, which a page answers by asking the next node. We have not compared p99 at peak with and
without a page open.

**Latency.** Timing every request needs a queue of start times for each session. Timing one request a gateway would turn a stall
into a single sample. We time one request a *session*: two fields, two clock readings, no allocation, and a stall counts once
for every session that it holds up. It under-weights the busiest sessions, and cannot see a wait in a socket's buffer, so
published figures come from `meridian bench` and never from here.

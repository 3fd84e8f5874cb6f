# 082: What the first whole-cluster runs found

**Problem.** The parts had been tested alone. These are the first runs of all of them together, each made once, on a machine
that other work kept at a load average of 20 to 85. The latencies mean little; the failures are real.

| Run | Result | Cause |
|---|---|---|
| `spot.toml`, twice | Passed | |
| `selloff.toml` | Passed once; then 3,927 outcomes over 2 s | Orders accepted within their deadline were delivered late, in the cold first seconds |
| `peak.toml` | 6.3 million shed and 631,000 late; every byte right | Lagging gateways sent their clients to each other, 155,000 times. Some traffic had no outcome until the load stopped |
| `catchup` with 7 million messages; `upgrade` with 19 nodes and 10 sessions | Passed | |
| 10 sessions and four faults, on two cores that were also in use | 335 late | Not established. The cluster took 59 s just to start, so small machines now do without the optimising compiler |
| Chaos seeds 1, 2, 5-8, 13, 15-18 | Passed | |
| Chaos seed 3 | A corrupted sequencer "never fenced" | It had rebuilt itself, but sequencers did not yet report fences. Passed once they did |
| Chaos seed 14 | The same | Corrupted while a peer was down, it replayed and healed with no majority to accuse it, and recorded no fence |
| Chaos seed 4 | `pause all` "did not land", and stayed half done | The harness's own mistake, below |
| Chaos seed 4, with that corrected | 99 outcomes after 2.0 to 2.8 s | A gateway froze 2 s after everything had been paused. By the code, a client that has met several silences waits up to 3.5 s for the next, for 8 s |

**The harness's mistake.** It held a pause to have landed only if the node failed to answer straight after the signal. On a
busy machine a process goes on until it is next scheduled. It now waits up to 5 s for the kernel to show it stopped, and then
demands the silence; waiting for the silence itself, as it did at first, would pass any busy process that missed one answer in
a hundred. It also takes back a fault that
did not land, whose leftovers had been reported as 31,000 lost requests.

**When is there no quorum?** The checker excuses a wait only then, so a generous answer hides bugs. Asking the venue would let
it excuse itself. The harness works it out from its own faults instead: a node counts as lost from the fault until it is ready
and has caught up. The weakness is that a slow recovery lengthens the excuse; `caught_up_ms` shows it.

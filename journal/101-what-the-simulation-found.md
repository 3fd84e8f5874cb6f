# 101: What the simulation and the fuzzers found

None was a wrong answer. Seeds are those of the commit before each fix.

**A drain that is called off strands sessions** (seed 21; 5 of the first 2,000). A draining gateway stops reading a session until
it has had its outcomes. If the drain ended first, nothing ever read that session again, and since heartbeats went on, its client
never left. Now the drain must renew its request at each visit. `GatewayFaultTest` has the case.

**A replica waited two seconds for itself** (seed 994, with no node down; 8 of 5,000 were late, none after the fix). A serving replica stops applying when half
its ring is uncertified output, to give the witnesses time. But they attest only some numbers. If their next one lay beyond where
it had stopped, it waited two seconds and then dropped its clients: an order waited 2,133 ms. A comment showed that we knew of the
case and took it for hopeless. Now it goes on whenever a majority is ahead of it. With real sizes this needs a replica that has
missed attestations for 64 MB of output, as after a pause at peak, or a small ring (reasoned).

**A malformed answer from an archive stopped the gateway that had asked** (77 of 1,000 fuzz inputs): an empty frame, or an answer
to no question. Such a frame now costs its link, and the read goes to the other snapshotter.

**A garbled append stopped a follower** (the first run of `GarbledFramesTest`). Ratis throws `IllegalStateException` at a request
without a group ID. The slow lane caught that; the fast lane, on the consensus thread, did not. Now both close the link.

**Damage that the twin watch read stopped the process** (seed 307 with two desks, which is now seed -307). Each replica reads its own
node's row to look for a twin, and did so outside the guard that turns a broken seal into a fence. For a while that run was not among
the test's seeds, because the choice of seeds with two desks had changed; a review of that change ran it again.

**Not a failure, but in the way.** Fetching a peer's checkpoint blocked a background thread on the consensus thread, which a
single thread cannot do. It is now a chain of futures, and the link's own silence limit replaces its timeout.

**The simulation's own mistake.** For a while every seed failed, because it opened the clearing session with a burst of 0, and
the failures held on to their whole venues until memory ran out.

**After the fixes,** seeds 1 to 10,000 passed, in 99 s on six threads. Among them were 1,025 runs with an election that lost
entries, 2,468 with a fence, 846 with a sequencer restored from a peer, 1,948 with a read from the archive and 2,092 with expired
history. Only 14 repaired a damaged segment and 4 left a gap in an archive, so it says little about those.

# 182: Several roles to a node, in the tools

**Problem.** The cluster file, the operator's commands and the benchmark all assumed that a process has one role. These choices were reasoned, not measured.

| Question | Choice | Instead of |
|---|---|---|
| Which port has each role? | The first served role has +2, and the others follow from +4 | A fixed port for each role would not move when roles change, but every node would need eight, and a node with one role would have gaps |
| How do alerts see roles? | One label with all of them, such as `risk+snapshotter` | A series for each role cannot say what a node that is down would have served. The label errs only towards firing, and only if one role is on nodes of different kinds |
| Whose is a shared process's time? | Each role has its own threads', and the first role has the core and the rest | Charging the whole process to each role would make the figures add up to several times the truth |
| When may a replica stop? | Also only when no front end depends on it alone | A restarted replica is ready a moment before the front ends have connected to it again, and a roll would stop its twin in that moment |
| How does the launcher choose JVM options? | It reads the node's roles from the cluster file with `awk` | It went by the start of the node's name. Asking Java would double the time to start |
| Pinning threads to processors | Removed, with `--tuned` | It divided a machine among sixteen copies of the core (037), and the goals are now set for a user's defaults. We did not measure it in the compact layout |

**Faults in the compact layout.** `matching`, `gateway_replica`, `marketdata` and `dropcopy` all aim at the same three witnesses. Two such faults at once take the majority away, and the two-second
promise is then excused. A random schedule therefore tests that promise for less of its time than in the spread layout, so chaos should be run in both.

**A mistake in the judge.** A roll failed with `RISK_BEHIND` for `risk-1`, while it was being restarted. That is allowed so long as the other keeps up, and the logs showed that `risk-2` had. But `risk-2` was restarted next, and
was seen replaying from an old snapshot, from which the judge concluded that it had been behind ever since that snapshot. `RiskWatch` now counts such a replica as late from the moment that it is seen to have gone back, and no earlier.
A first repair, which took it to be at the furthest point seen, forgave it 2 s.

**Two failures that we have not explained.** Of 20 chaos seeds in the compact layout and 11 in the spread one, compact seed 25 and spread seed 34 failed on late outcomes. They ran side by side on an overloaded
machine, and the load generator was itself 1.5 s late. Seed 34 had an election that no fault explains. In seed 25 every desk for orders had a gap in its output, while one witness was isolated and another
corrupted, and 17 outcomes were late. Run alone, seed 25 passed three times and seed 34 twice, with nothing changed. That suggests starvation, but does not prove it.

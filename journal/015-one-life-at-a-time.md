# 015: Only one process at a time stands for a sequencer

**Problem.** A replacement takes over the dead machine's IDs. The rejoin guard assumes that the old process is gone, and only a
runbook said so. In `TwinTest` it comes back, and one peer restarts with the old cluster file. That peer and the old machine
made one majority, the other peer and the new machine another, and **both went on committing**.

**Options** (reasoned; only the last was built).

| Option | Why not |
|---|---|
| A new ID for every replacement | The other two must restart to learn of it, which with one of three dead they cannot |
| Refuse a caller whose IP address is not in the cluster file | Translated addresses break it, and peers' files may differ |
| A generation in the cluster file, or revoked keys | As good as the stalest copy of the file |
| The newest process wins | The old machine, rebooted, is the newest |
| **The newest process that somebody finds at the ID's address wins** | Needs nothing from an operator |

**The rule** (`Roll`). Each process picks a number, its *life*. Every member keeps the highest life of each sequencer, learns
only from those whom it has dialled, and passes on all that it knows.

1. Raft's messages pass only between the highest lives that the two ends know.
2. A survey counts only peers that report exactly the lives that the surveyor knows. So by the time a new life takes part,
   every majority has a member that has shut out the old one. A life is reported only once it is on disk.
3. A process that hears of a higher life of its own closes its log, picks a higher one still, and surveys again. If nobody dials it,
   nobody hears of that life, and it waits and says why.
4. Among five, a candidate learns the lives that each later voter knows before it checks its earlier ones. No test or model
   has twins among five.

A life starts from the wall clock, which only saves a round of rule 3. The idea is that of crash vectors (Michael, Ports, Sharma and
Szekeres, 2017).

**The model.** `docs/models/twins.pml`: three members and a twin, three terms, two restarts.

| Rule removed | States | Result |
|---|---|---|
| | 18,302,307 | holds |
| 1 | 52 | violated |
| 2 | 822,623 | violated |
| Lives are on disk | 3,514,878 | violated |

**Wrong guess.** That memory was enough, since a restarted member learns the lives again from its survey. The first version passed
its tests, and Spin refuted it. Both peers restart and take up with the twin of the lower life. Later they find the higher, which has
run all along and sees no reason to survey.

**What it costs** (not measured). A round trip for each new link, one or two more surveys at a start, and at each member a small
fsynced file whenever a sequencer starts, which appends wait behind. If peers disagree about the address, the twins put each other out until an operator
stops one; the other two go on.

**Other roles.** Witnesses are counted by ID, so twins count once (`CertifierTest`). Relays count the one sequencer that they have
dialled. By reading, twin gateways cannot duplicate an order, as batches and logins carry the incarnation, but each has the other's sessions
logged out. The sequence cannot say which is wanted, so replicas only report it (`TwinWatch`). 093 has since dealt with gateways.

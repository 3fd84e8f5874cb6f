# 108: A cycle could make more output than the ring holds

**Problem.** Simulation seed -1675 failed on `e0f934a`: an order waited 2,225 ms while one gateway of three was frozen. The other two kept
sending their clients away, because output had been overwritten before it was certified. Nothing was wrong or lost. The change just before only altered
the run's course; on that build a replica stopped serving in 805 of 3,600 runs.

**Cause.** A replica stops applying when half of its ring awaits the witnesses, but it looked only between cycles, and a cycle is 256 records whatever they
produce. A burst of logins and fills overfilled the simulation's ring of 8 KB. The real ring is at least 8 MB, so there it takes 32 KB from
each record, as in a run of large mass cancels (reasoned).

| Option | |
|---|---|
| Fewer records a cycle in the simulation | It would hide the fault there and leave it in the venue |
| Only serving replicas cut a cycle short | They would stop where no witness had attested, and have to go on |
| **Every replica ends a cycle once it has made an eighth of a ringful**, kept or not | Chosen. The records that it skips are read again |

With that change alone, the same 3,600 runs all passed, and a replica stopped serving in 180. Some must, when witnesses are silent for 2 s; we did not sort
the rest. One record can still make more than the ring holds, and a replica so far behind that it has missed attestations can still overfill it. Either costs a
gateway its clients, and no answer.

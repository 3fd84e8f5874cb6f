# 330: The replica's own thread publishes

## The problem

The deciding thread is the venue's ceiling, and it still did work that needs no state. [280](280-a-leaner-core.md) had a pool thread help within long cycles, but the deciding thread published the end of every cycle itself,
and all of every short one. It also looked after the rings' room and the archive. In a profile of `crash.toml` at 205,000 requests a second, only 76% of it was in requests and 11% in liquidations. Starting the helper alone took 4%.
Sharing the rings and the archive between two threads had also lost output once ([C9](bugs/C9-the-archive-lost-output-before-a-marker.md)).

## Options

| Option | Verdict |
|---|---|
| Keep the helper, and give it more | Every quiet order would still be published by the deciding thread, and two threads would still share the rings |
| A third standing thread | 280 refused this, because it adds a hand-off to every order |
| **The replica's thread, which attests** | Chosen. The deciding thread had to wake it after every cycle anyway, so no order waits for one more thread, and the pool's wake-ups are gone |

## The design

The deciding thread fills one of eight slots with up to 256 records. A slot carries all that the other thread needs to know of the core: the transcript, the warnings about access, the markers, the stamps for the archive,
and the summary. So the rings, the archive and the chain's history each have one writer for life. The chunk at a marker is cut by the same loop that hands on the marker's output, so C9 cannot come back.

All back-pressure moved too. The replica's thread stops taking slots while a role, the archive or the witnesses need time, and the deciding thread stops when it finds none. A core that stops for a snapshot says so in a slot,
so it is saved only when its chain has caught up.

Reading blocks, scrubbing and looks stay on the deciding thread. The last two read its state, and the first is small: see below.

`Replica` was split in the same step, into what outlives a core (`ReplicaParts`), the succession of cores (`Cores`) and the care of one (`Supervision`).

## What it gained

[WholeReplica](../experiments/output-stages) played 1.5 million requests of the fall through a real relay and a witness with its three roles, at 150,000 a second. The machine was overloaded, so the two builds ran at the same time on the same processors.
The figures are processor nanoseconds for a request, in three pairs of runs.

| Thread | Before | After |
|---|---|---|
| Deciding | 2,760; 2,356; 2,943 | 2,677; 1,913; 2,156 |
| The replica's, and the pool's | 536; 457; 551 | 722; 493; 600 |

So the deciding thread gained 3, 19 and 27%, and all three together lost 3% and gained 14 and 21%. In three pairs that took turns, the deciding thread gained 24%, lost 15% and gained 20%. The noise is nearly as large as the gain.
In a profile afterwards, all but 4% of the deciding thread was in reading ahead and deciding, so reading blocks on another thread could gain little, and would add a hand-off.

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

GAIN330

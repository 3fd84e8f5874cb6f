# 114: Caught up in time, without trusting a clock

**Problem.** "Caught up" meant within 30,000 records of the head: a tenth of a second at peak, and 15 s at 2,000 a second. In
`ProgressTest` a replica that was five seconds behind attested and opened its role.

**Options** (reasoned).

| Option | Verdict |
|---|---|
| Compare the newest record's time with the wall clock | A machine whose clock is an hour off would never serve, or always would. Without a quorum nobody would be caught up |
| Relays publish the head's time | Exact, but a new field in every frame and in shared memory |
| Remember where the head stood a moment ago | Chosen: two samples and the monotonic clock |

A replica must now also have passed a head that it saw within the last half second. With two samples, a lag under a quarter of
a second always passes and one over half a second never does. The limit in records stays, since at peak it is the stricter.

**What it leaves.** The head is the one that the machine's relays know. If they are cut off it stands still, and it is the rule
of [111](111-ready-means-in-touch.md) that notices.

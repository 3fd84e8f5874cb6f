# 200: The promises, checked after the fixes

**Problem.** Most runs of [the third check](199-the-promises-checked-a-third-time.md) came before the fixes of R20 to R27, D24 to D27, M12, M13 and O10, and none had them together.
Those change how replicas load, how output is archived, the rules and drop copy. A model that wrote none of them was to hold the merged code against [the promises](../docs/promises.md).

**Outcome.** Nothing was repeated, reordered or altered, nothing was lost of which a copy was left, and no `gone` was false. Three promises of time were broken.

| Promise | What clients saw | Now |
|---|---|---|
| 37 | After most nodes had restarted, the backlog took over 2 s, on full processors and from clients that keep no window (runs 126 and 133) | Open, as P5 and [D23](bugs/D23-a-cold-venue-on-full-processors-is-late.md) were |
| 43, 30 | At twice the capacity, orders waited up to 2.3 s and queries 5.4 s (run 134) | Open, and the cause was not found. O7, P22 and P19 showed in like ways |

Run 134 is worse than the last runs of `overload`, 81 and 89, which held. It was made once, so whether the changes for O7 or C2 made it worse is not known.
In that act the two risk replicas collected their heaps, which took 2.6 s and 1.4 s, and then fell behind.

The late backlogs look like those bugs, and run 97 failed as 126 did before the fixes. But no run was made with room on the processors, so a share of the fixes in it is not ruled out.
The outage in 126 was 1.9 s longer than in 97, and R22 does put a replica's load after the election.

## What changed in the outsider

- The model follows [the rule](../docs/rules.md) that cuts orders short under a backlog of sweeps, and the limit of 1,000 meetings, in matching and in the walk of a fill-or-kill.
  No run reached either limit, so those lines of the model are untried. It still predicts every byte, and nothing new is excused.
- The outsider's firms always logged on with number 1, which is the one Logon that the venue does not follow with a ResendRequest. With `firms_count_on=1` they keep their numbers, and answer with a gap fill.
  It is off by default, so every schedule has the load that it had.

The new rules on prices concern a second and a third feed, and the outsider has one. It sends `SetWitness` only through `meridian witness`. So neither needed a change.

## Every run

The numbers go on from the third check. The runs had 10 of a machine's 32 processors, eight for the venue and two for the clients. Builds and tests ran beside them, at times on the same processors.
The commit is the venue's. Up to run 133 it was the newest when the run began.

| | Began | Commit | Arguments of `testing/outsider/run` | Venue busy, % | Load average | Result |
|---|---|---|---|---|---|---|
| 121 | 06:30 | 99d8698 | `self-test firms_count_on=1` | 66 to 80 | 114 | Held. All 35 planted faults were caught |
| 122 | 06:32 | 99d8698 | `wild seed=401 disks=ext4 tls=1 acts=3 rate=3000 firms_count_on=1` | 91 to 99 | 107 | Held |
| 123 | 06:35 | 36a6742 | `last-copy` | 64 to 96 | 89 | Held. Seven responses were truly gone, and the model predicted them |
| 124 | 06:36 | 36a6742 | `last-memory` | 69 to 97 | 70 | Held. Nobody was told `gone` |
| 125 | 06:38 | 36a6742 | `calm,last-memory-resets-a-front-end`, with the options of `last-memory` | 74 to 89 | 75 | Held. Nobody was told `gone`. This is the scene that was broken in run 111 |
| 126 | 06:40 | 36a6742 | `full-archive` | 74 to 97 | 101 | **Broken**: `late`, 6,722 times, after every node had lost power. The outage took 12.2 s and the worst wait 14.0 s (P5, D23). The firms and 380 sessions got all their output from the thinned archive |
| 127 | 06:42 | 36a6742 | `leader` | 77 to 88 | 82 | Held. The worst wait was 0.65 s |
| 128 | 06:44 | 36a6742 | `members` | 59 to 89 | 40 | Held. The worst wait was 0.3 s, and 1.7 s past a slow disk |
| 129 | 06:47 | 5c180f4 | `upgrade` | 76 to 84 | 64 | Held. The worst wait was 0.2 s |
| 130 | 06:50 | 66aac88 | `tools` | 56 to 91 | 104 | Held. The worst wait was 0.7 s |
| 131 | 06:53 | 66aac88 | `way-back` | 47 to 90 | 85 | Held. The worst wait in either roll was 0.13 s |
| 132 | 07:01 | cf231b7 | `fall` | 74 to 84 | 76 | Held, with 4,884 liquidations |
| 133 | 07:03 | cf231b7 | `wild seed=404 disks=ext4 tls=1 acts=3 rate=3000 firms_count_on=1` | 92 to 99 | 72 | **Broken**: `late`, 15,323 times, in the backlog of an outage of 42 s in which every replica had restarted (P5, D23). Every other check held. The firms answered 73 ResendRequests |
| 134 | 07:06 | cf231b7 | `overload` | 72 to 99 | 61 | **Broken**: `late`, 475 times, with waits of up to 2.3 s, and `query-late`, with 5.4 s. All were in the first act, `flooded`, at twice a capacity of 22,857 a second. The three acts with faults held |
| 135 | 07:08 | cf231b7 | `all-front-ends-drained-at-once rate=5000 sessions=600` | 68 to 70 | 44 | Held. This is the act of `tools` that drains, after the last change to `drain` |
| 136 | 07:15 | ed642ca | `wild seed=501 disks=ext4 tls=1 acts=3 rate=3000` | | 23 to 44 | Held. This run and the next two had 12 processors |
| 137 | | ed642ca | `overload` | 60 in the first act | 23 to 44 | **Broken**: `query-late`, four times, with up to 3.8 s, in `flooded`. No order waited over 1.5 s. Each risk replica collected its heap for 1.1 s, which does not explain the first wait |
| 138 | | ed642ca | `last-copy` | | 23 to 44 | Held. Five responses were truly gone |

## Not run

- `wilder` and `wildest`, for lack of time, and every other schedule that is not in the table. Their latest results are still those of the earlier checks.
- Anything on a later commit than the last one above. The earlier runs were not repeated on the later commits. `drain` was changed after `upgrade`, `tools` and `way-back` had run.
- What [the third check](199-the-promises-checked-a-third-time.md#not-run) says that the outsider lacks. In particular it has no firm that rejects reports, no second price feed and no model of margin,
  so these runs say little about F3, M3, M12, M13 and O10. No schedule brings back a disk with an abandoned history, as R22 and D27 need.

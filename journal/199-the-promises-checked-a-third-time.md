# 199: The promises, checked a third time

**Problem.** [The second check](198-the-promises-checked-again.md) left ten schedules unrun. It had also eased `last-copy` after run 56 failed, and had not explained that run's `model` break.
A model that wrote none of the fixes was to hold what clients saw against [the promises](../docs/promises.md) again.

**Outcome.** All ten were run. Nothing was repeated, reordered or altered, and nothing was lost of which a copy was left. Two promises were broken.

| Promise | What clients saw | Now |
|---|---|---|
| 28 | One front end said `gone` of responses that another then sent ([R21](bugs/R21-gone-while-a-third-replica-had-it.md)) | The first scene held after the fix. The second, with a firewall that resets connections, was broken in run 111 |
| 37 | After every node had lost power, the backlog took over 2 s, on full processors and from clients that keep no window | Open, as P5 and D23 were |

In runs 102 and 104, nodes were killed by something other than the driver. The kernel had killed nothing for memory. Other tests on the machine were then ending processes by IDs that
could have been reused, and it did not happen in any later run. That is the likely cause, but it is not proved.

## `last-copy` has its sleepers again

The option `sleepers` is gone. A session that stays away may be told `gone` only after an act has destroyed both archives, and the notice must be true:

- The session asks every front end four times. If any serves a response that was said to be gone, that is `false-gone`.
- The model predicts each lost response. If one comes from a record after the oldest snapshot that survived, it could have been made again, and that is `false-gone` too.
- Every other session that is told `gone` is still `turned-away`, and any response that no notice covers is still a `gap`.

A second reader, who did not write this, found it as strict as the first schedule. `last-copy plants=1` plants four faults in such a record.

**Run 56's `model` break** came from the record, and not from the venue. A session that stays away has cancel-on-disconnect, and its logout was among the responses that were gone. So the model kept orders that the venue had cancelled.
Run 94's record shows the same break, three records after the lost logout, if the model is not told of that logout. It now reads such inputs from a copy of the stream, and then predicts every byte. Run 56's own record was not checked again.

## What else was added

- `last-memory`: only one replica's memory has what some sessions have missed. It found R21.
- `full-archive`: the archive is thinned while disks are wiped and lose power. Then the firms, which were away all along, and the sessions that send no receipts ask for everything.
- `lost-quorum`: two or three sequencers lose their disks under load, and the runbook is followed. The operator's actions must then be in the sequence.
- `failed-fsyncs`: an fsync fails in the leader, a relay and a snapshotter, and then every node loses power. The first two must stop (`not-stopped`).
- `replica-corrupted` now requires that the damage is found within 5 s (`slow-fence`).

## Every run

The numbers go on from the second check. The runs had 10 of a machine's 32 processors, eight for the venue and two for the clients. Builds and tests had the others.
The commit is the venue's. Runs 95, 98 and 104 used that commit's outsider, and the others the newest.

| | Began | Commit | Arguments of `testing/outsider/run` | Venue busy, % | Load average | Result |
|---|---|---|---|---|---|---|
| 93 | 05:17 | 59f55a8 | `self-test` | 60 to 81 | 71 | Held. All 35 planted faults were caught |
| 94 | 05:19 | 59f55a8 | `last-copy plants=1` | 53 to 95 | 62 | Held, with its sleepers. One was told truly that 11 responses were gone, and the model predicted them. All 4 planted faults were caught |
| 95 | 05:20 | 59f55a8 | `power` | 61 to 98 | 131 | **Broken**: `late`. After every node had lost power, the first backlog ran into the next act, and the second took at least 2.4 s. The processors were full, and the clients keep no window (P5, D23) |
| 96 | 05:23 | 59f55a8 | `last-memory` | 57 to 95 | 104 | Held. But it missed its scene: every desk kept a link to the survivor. A restart of the front ends was added, and the sessions now stay away for 40 s, not 32 |
| 97 | 05:24 | 59f55a8 | `full-archive` | 69 to 98 | 71 | **Broken**: `late`, after every node had lost power, as in run 95. The firms and the 380 sessions that send no receipts got all their output from the thinned archive |
| 98 | 05:26 | 59f55a8 | `witnesses` | 65 to 82 | 104 | Held |
| 99 | 05:28 | 59f55a8 | `last-memory` | 63 to 96 | 88 | **Broken**: `false-gone`, 11 times. R21 |
| 100 | 05:30 | 59f55a8 | `lost-quorum` | 62 to 77 | 153 | Held, with `override` and `put-back`. Nothing was lost, and each of those was in `replay --actions`. No sequencer failed during the runbook, as one does in D26 |
| 101 | 05:32 | 59f55a8 | `snapshotters` | 68 to 85 | 156 | Held |
| 102 | 05:33 | 59f55a8 | `last-memory seed=2` | 62 to 96 | 125 | **Broken**: `false-gone`, 14 times (R21), and `hashes` and `node-exited`. Two nodes got a SIGKILL that the driver had not sent; see above |
| 103 | 05:35 | 59f55a8 | `failed-fsyncs` | 80 to 97 | 173 | **Broken**: `late`, after the last power cut, as in run 95. The sequencer and the relay stopped at their failed fsync, and nothing was lost |
| 104 | 05:36 | 59f55a8 | `way-back` | 39 to 84 | 133 | **Broken**: `node-exited`. Two nodes got such a SIGKILL again. Every other check held |
| 105 | 05:41 | 59f55a8 | `sequencer-pairs` | 66 to 76 | 164 | Held |
| 106 | 05:43 | 59f55a8 | `wild seed=301 disks=ext4 tls=1 acts=3 rate=3000` | 84 to 99 | 182 | Held |
| 107 | 05:46 | 59f55a8 | `relays` | 75 to 90 | 161 | Held. The worst wait was 90 ms |
| 108 | 05:48 | 18ed271 | `replicas` | 76 to 92 | 130 | Held. The worst wait was 66 ms, and the damage was found within 5 s |
| 109 | 05:51 | 18ed271 | `last-memory` | 65 to 96 | 156 | Held. After the fix of R21 |
| 110 | 05:53 | 18ed271 | `wildest seed=302` | 72 to 89 | 241 | Held |
| 111 | 05:55 | 18ed271 | `calm,last-memory-resets-a-front-end`, with the options of `last-memory` | 70 to 91 | 168 | **Broken**: `false-gone`, 4 times. R21 still shows behind a firewall that resets connections |
| 112 | 05:57 | 18ed271 | `sequencer-links` | 64 to 94 | 121 | Held. The worst wait was 0.7 s |
| 113 | 06:00 | 18ed271 | `wilder seed=303 disks=ext4 acts=3` | 80 to 91 | 173 | Held |
| 114 | 06:02 | 18ed271 | `wild seed=304 disks=ext4 acts=3 rate=3000 delay=4` |  | 169 | Not made. The kernel had no `netem`, so the option was taken out again |
| 115 | 06:02 | 18ed271 | `fall` | 73 to 84 | 144 | Held |
| 116 | 06:05 | 9134b77 | `upgrade` | 76 to 85 | 61 | Held. The worst wait was 0.2 s |
| 117 | 06:08 | 9134b77 | `tools` | 52 to 70 | 137 | Held |
| 118 | 06:11 | 9134b77 | `wild seed=305 disks=ext4 tls=1 acts=3 rate=3000 passwords=1 library=1` | 88 to 98 | 159 | Held |
| 119 | 06:13 | 9134b77 | `lost-quorum` | 60 to 78 | 149 | Held. After the fix of D26 |
| 120 | 06:15 | e3cc59d | `fall` | 70 to 81 | 85 | Held |

## Not run

- `leader`, `five`, `replica-links`, `front-ends`, `front-end-links`, `split`, `tls`, `outages`, both `overload`s, `members`, `twins`, `full-disks`, `damage`, `clients`, `hostile`, `rounds` and `peak`.
  Their latest results are still those of the earlier checks. `way-back` was not run again after it was disturbed.
- Anything on a later commit than the last one above.
- A firm that rejects reports, a second price feed, sweeps that use up an account's allowance, the Python client and a real older build.
- A replica that is 150 million records behind, and a soak. The outsider still models no margin, funding or deleveraging, has no colluding accounts, and has no delay on its links.

# 380: The check before release 0.3.0

## The problem

[The last check](300-the-check-of-release-0-3-0.md) left a list of things that nobody had tried from outside, and one benchmark whose violations nobody had read.
Meanwhile the core's storage, the replica, the front ends and consensus were being rebuilt for speed.

## The 5,762 violations

`roles/history/measure` prints only the benchmark's last line and deletes its log, so that run cannot be examined. The same scene was made again: 8,000 sessions at 120,000 requests a second
on six processors. It shed 55%, and had 62,368 violations. Every one was a late outcome, and the worst took 11.7 s. No request was unanswered, no answer was wrong, and `reconcile` found no difference.

## What the outsider learned

| New | What it checks | Why this way |
|---|---|---|
| `closes=1` | No protected close is shed, no reduce-only order opens a position, and `WouldNotReduce` is exact | A close counts as protected if its sender had fewer than 16 unanswered when it sent it. The front end cannot have had more |
| `shed-early`, `wrong-deadline` | The least wait was 90 ms, and is now half a second, or a second for a session that keeps its window. Deadlines are now checked on perpetuals too | The first form gave every such session a second, and failed 38 times at 779 ms. A notice can still be on its way, so an order sent over 250 ms after the shed one now halves the limit. The desk had also taken its own stall for the session's fault, which 1dfc256f mends |
| `sql` | Every row of `fills` equals a fill that a trader was told, and `reconcile` agrees | `reconcile` compares only sums, and with the venue's own core |
| `poison` | The model holds across a halt and a mended binary | It compiles a throw into a copy of the build, so the product needs no hook |
| `backups` | Every response and report is read back after all disks are lost | The front ends stop first. The restore may then lose nothing that was heard, and the model needs no excuse |
| Drills | Lost history, pages, the web API and a migration | These need other people's programs and the released library, and no load |

The last check migrated under the released outsider, with changes that were not kept. The drill that replaces it is weaker, since it has no model, no power cut and no TLS, but anybody can run it again.

## What it found

No run lost what was acknowledged, or gave a wrong answer, other than the first row, which was known.

| What a user saw | Since |
|---|---|
| A subscriber that named no timeline resumed silently across a restore, once the venue had passed its number ([U21](bugs/U21-a-nameless-client-resumed-across-a-loss.md)). The other seven kinds of reader were told the cause | Mended, and the drill passes |
| With no risk replica, `meridian order` failed, even to close ([U30](bugs/U30-no-command-worked-without-a-risk-replica.md)) | Mended |
| `trade.py` ended with a traceback on a line such as `Buy 1 5000000 1000000` | Mended |
| A password in quotes or before a comment gave "a value is too long for its field", and a no-break space in a TOML file gave "Unknown token" | Mended. Of 120 variants of five typed files, none was misread silently |
| One flipped bit turned a sequencer's `format` from 7 into 3. It stayed down, and advised starting a new cluster ([D15](bugs/D15-a-damaged-format-file.md)) | Mended, and the same flip now heals |
| After an `override` that lost nothing, a client of release 0.2.0 needs a new password to go on resuming. The runbook said that nothing had to be settled | The runbook says so |
| A subscription to the web API during an interruption is refused, and the socket stays open. The manual did not say so | It does. ccxt subscribes again |

Most failed runs were the check's own mistakes, and [381](381-runs-before-release-0-3-0.md) says which. One is a bug of the outsider that a container would have met: as process 1 it took itself to be inside its namespaces.

## Changed tests

Every line that was removed or altered in a test, the harness or `.ci` since 0cf14c33 was read. None claims less of the venue, with these remarks.

- `RiskBehindTest` failed with both snapshotters paused, because a burst outran the simulated gateway's few kilobytes of output. It now has the largest `recent_output_mb`. That is a real limit, so `guarantees.md` states it.
- `SegmentFileTest` allows 256 KB of zeros after a segment that has outgrown its blank, where it allowed 4 KB.
- From 200,000 requests a second, each thread of the benchmark's load now sends once a millisecond. That can make the traffic cheaper for the venue. The wait counts as latency.
- Two that the last check found weaker have their first form again: `BoundedWaitTest.windowsCostTheVenueNoOrders`, and `WarmUpTest` in the timed checks.
- The outsider's own `backups`, `lost-quorum` and `unvouched` now have subscribers name their timeline, since nameless ones are refused after a restore or an override.

## Is "no known bug loses data or gives a wrong answer" done?

No such bug is known, but the condition on `failover.toml` and `peak.toml` has not been shown on the last code.

| Condition | Holds? |
|---|---|
| Each bug has a test that was seen to fail without its fix | Each of the 40 has a page that names tests. The pages of U3, U5, U8, U9, U11, U12, U14 to U16, U19, T1, T3 and T4 do not say that theirs was seen to fail, and no fix was taken out again to see. Six of those have a reproduction that failed on the release |
| The reproductions of U1 to U10 and T1 to T3 say "gone" | Eleven did, on ea07544c. U4 and U5 lose their scene, because a perpetual now needs feeds. With `--allow-fewer-feeds`, `set-feeds` for U4 and `set-limits` for U5, both pass |
| Somebody else has tried to break each kind on real processes | Yes, between this check and the last, and what they found is mended. The Java library's refusal of plain TCP has only its own tests |
| What is impossible is a stated limit, and no entry is left under lost data or wrong answers | Yes. Sequencers that all go back to snapshots of whole disks still need a step from the operator before nameless clients are told |
| `./meridian demo` passes | Yes, on ea07544c |
| `peak.toml` and `failover.toml` pass | `peak.toml` passed on af4137fd, and `failover.toml` on d6046fef at 35% of its length. With TLS that one failed, on late outcomes. [performance.md](../docs/performance.md) has those runs, which were not part of this check |

## What is still open

- **The backlog after every node has restarted is late** (promise 37) in most runs that had one, on full processors and with clients that keep no window. A restore makes a long one.
- The check was smaller than it should be. It had 6 chaos schedules where 100 were wanted, 3,000 simulated seeds where 10,000 were, and no hour at the average load. Its rates were at most 21,000 requests a second.
- Not checked from outside: promises 110 to 113, and a migration after a power cut or with TLS on this code.

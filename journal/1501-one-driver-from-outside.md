# 1501: One driver from outside

**Problem.** `testing/audit` was a third client and driver, of 1,934 lines, which no build ran. `testing/attack` had 725 lines, and passed no verdict.

**Choice.** The outsider took over what only they did, and both were deleted. Commit 6a59cdfa4 has them. None of this is in the schedule `short`, which CI runs.

| Only they | Now |
|---|---|
| Read each sequencer's files, and the stream's order | `audit=1`, judged by `annex/replay.py` |
| Held responses and feeds against `meridian replay`, and its hash against the replicas' | The same. Drop copy is held against the responses, as before, and so only indirectly against the replay |
| Allowed a replica's fault 50 ms, and a recovery 15 s | `audit=1`. Without it the limits are still 100 ms and 30 s |
| Timed the restart of front ends for market data and FIX | The act `front-ends-of-each-kind-killed`. It waits until they say that they are ready, where the audit waited for a login |
| Gave every role processes of its own | `layout=spread` |
| Sent volleys, handshakes, junk before a login, garbled logins, extreme fields, floods of orders, churning subscriptions and requests for deep snapshots | The schedule `hostile-2`, which has a verdict |

The audit's other checks had their like in the outsider already. Its fixed combinations of faults have given way to `wild`.

A second reader found one more check that is gone. The audit failed a run that lacked a switch of rules and its rollback, both kinds of replace, an iceberg that the rollback cancelled, a resend or a shed order. The outsider prints how often it met each kind of case, but does not demand those.

Three other things were not carried over. The attacks' report of the busiest threads and of memory was no check. Guesses at passwords from millions of addresses need more than the outsider's network has. `slow_link.py` measured waits at four rates, where the act `front-end-link-narrow` judges one.

## First runs

All were on processors that other work kept 99% busy, where a request waited up to 12 s with no fault at all. **So neither schedule has yet passed its checks of time,** and the whole schedule `audit` has not been run.

| Run | Result |
|---|---|
| Five faults with `audit=1`, up to every process killed, at 300 requests a second | 98,181 records and 233,158 messages agreed with the replay and the three disks, and all seven forgeries were caught. Nine checks of time or of lost connections failed |
| `hostile-2` at 500 requests a second, without TLS | All nine acts ran, with no wrong answer and no exit. `late`, `drop-copy-late` and `unserved` failed. The worst wait was 3.2 s, under the flood of orders |
| Three acts with `audit=1 layout=spread` | The venue formed and traded, but fell a minute behind, and the replay could not be had. The FIX readers never caught up, so the checks that need their reports failed too |

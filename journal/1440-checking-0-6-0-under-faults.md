# 1440: Checking 0.6.0 under faults

A tester who wrote none of the venue added promises 176 to 219, gave [the outsider](../testing/outsider/README.md#the-customers-and-the-back-office) clients and judges for cluster version 6, and ran it after the last fixes.

**No run lost anything that was confirmed, and none gave a wrong answer. But two of the four final runs failed a limit of time, and two showed an outage of the web API that no check reported.**

## The final runs

They were of commit 3bb2d2000, with the new seed 14401. Each ran once, on 16 of a machine's 32 processors, with another beside it. The load was 2,000 requests a second from 460 sessions, and the annex's clients of the binary protocol, FIX and the web. Disks were in memory.

| `testing/outsider/run` | Faults | Requests of the main load | Its longest wait | Verdict |
|---|---|---|---|---|
| `annex customers=1` | 16 | 493,021 | 1,427 ms outside the two outages | Passed, but see the web API below |
| `customers tls=1` | 13 | 460,724 | 793 ms outside the two outages | **Failed** `slow-restart`, and see the web API below |
| `arbiter customers=1` | 8 losses of the trading site | 566,411 | 2,113 ms, of the 10 s that the schedule allows | Passed |
| `arbiter-2 tls=1 customers=1` | 8 | 335,871 | 985 ms outside the outage | **Failed** `late` |

- **`slow-restart`** breaks promise 41. A front end with keys took 2.7 s to take logins again, which is the open bug [P20](bugs/P20-a-front-end-with-keys-starts-too-slowly.md).
- **`late`** breaks promise 37. Both other places were paused for 4 s, and 1,501 requests were answered up to about 2.2 s after their return. The front ends had sent all clients away, and the longest of the new handshakes took 1.4 s.
  That resembles [P3](bugs/P3-many-sessions-move-under-tls.md) and [X38](bugs/X38-the-backlog-after-an-outage-is-late.md), but here only 435 connections were lost, and the cause was not traced. A local venue for the find below ran on the same processors until 4 s before the return.

## The web API stayed down after the sequencers restarted

Both runs that end with `sequencers-killed` had over 27,000 answers with status 503 to web orders, until the clients left a minute later. No private stream was open at the end, while the binary protocol and FIX went on.
It repeated twice in two tries on a plain `meridian up` with no load: kill the three sequencers, start them again, and send a signed order. With only one sequencer killed, the order was accepted.

The cause is known only from reading. The port for queries follows no output, so it never gets `TimelineEnded`, and keeps its connections across a new timeline. That breaks promise 86.
A web server's `SharedQueries` then goes on naming the old timeline, and `GuestQueries` refuses every answer. That breaks promises 51 and 133. The earlier runs had longer outages, and recovered.

**The outsider has no check for this.** A prompt 503 is neither late nor wrong, and nothing demands that each web order ends with a definite answer. It was seen only in the report's counts.

The web server's half was mended after these runs, as [WQ1](bugs/WQ1-the-web-stayed-down-after-a-restart.md).

## After that mend

These ran once each on the code of the release, 8aebec17, on 16 processors with another beside them. The outsider's seed was 14402. Whoever mended WQ1 ran them, with the checks unchanged.

| Run | Result |
|---|---|
| `annex customers=1` | Passed. 191 web orders got 503, where 27,266 had before |
| `audit` | Passed |
| `hostile-2` | Passed |
| `testing/upgrade/run 0.5.0` | Passed. The longest wait of 338,545 orders was 80 ms |

The two runs under TLS that had failed were not repeated, since nothing had been mended for them. `testing/closing-check` was not run whole.
Of its 100 chaos schedules, seeds 6000 to 6029 ran, and 29 passed. **Seed 6011 failed** with `FAULT_DID_NOT_LAND`, because a handover that came together with the isolation of a follower found no peer ready to lead. It had no other violation, and was neither traced nor repeated.

## What the final runs judged

| | Promises |
|---|---|
| Judged, under these faults and this load (47) | 6 to 12, 14, 16, 19, 22 to 24, 26, 27, 37 to 39, 42, 47, 91, 93, 115, 117, 119, 121 to 124, 130, 137 to 139, 141, 146, 170, 171, 176, 191, 192, 198 to 200, 208, 209, 213, 218 |
| Judged in part (54) | 1 to 3, 5, 13, 20, 25, 28, 30 to 36, 40, 41, 51, 59 to 61, 75, 85 to 87, 92, 94, 101, 114, 116, 118, 125, 128, 129, 131 to 133, 135, 140, 173, 178 to 180, 182, 189, 190, 193, 194, 196, 201, 205, 210 to 212 |
| Not judged (96) | 4, 15, 17, 18, 21, 29, 43 to 46, 48 to 50, 52 to 58, 62 to 74, 76 to 84, 88 to 90, 95 to 100, 102 to 113, 120, 126, 127, 134, 136, 142 to 145, 147, 172, 174, 175, 177, 181, 183 to 188, 195, 197, 202 to 204, 206, 207, 214 to 217, 219 |

A promise counts as judged in part if [a part of it is not checked from outside](../docs/guarantees.md#what-only-tests-check), or if these schedules have only some of its faults.
They had no power cut, no corrupted replica, no overload, no hostile client, no roll of binaries, no lost history and no peak. So promise 5 was judged only as far as nothing was answered without a majority.

## Earlier runs

These were of earlier commits, on a machine with a load average of 100 to 600, so their times mean nothing. They were `annex`, `customers` with and without TLS, `wild` with power cuts, `arbiter`, four of its kinds of fault by themselves, and a restore from a backup, which judged promise 187 in part.
All were late. The two with an arbiter also failed `no-failover`. One of those failed `stuck`, `not-liquidated` and `not-logged-out` too, and none of these came again in the final runs. Two more runs could not form a cluster within 90 s.

The new check `wrong-isolation` fired four times in one of them, and led to [IS1](bugs/IS1-a-stop-loss-made-the-rest-pay-an-isolated-loss.md). It did not fire in the final runs, which had the fix. It had been silent in most runs before the fix too, so that is weak evidence.

The new judges caught all 30 faults that were planted in one record. The whole schedule `self-test-4` has not yet passed in one go.

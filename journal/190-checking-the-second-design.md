# 190: The promises under faults, with front ends and shared replicas

**Problem.** The venue had been rebuilt, and a model that wrote none of it was to hold it to its promises. The audit had been ported, but it ran only the spread layout,
which is not the default. It had checks for shedding, but its load never used up the credits, so nothing was shed. Nothing in it measured whether a replica's fault is noticed, or how
soon a front end takes logins.

**What was added.** The audit's acts for the spread layout are unchanged. They could not simply be reused, because in the compact layout most of them would take two witnesses at once. So that
layout has acts of its own, and is now the default. Python can offer about 10,000 requests a second, so `workloads/faults.toml` has the same faults at 30,000, under the benchmark's checker.

## Every run

The machine had 32 processors, of which these runs could use 24, and was shared with other work. No run lost, repeated or altered anything, and none left a request unanswered.
The audits at 10,000 a second used a node's usual JVM options.

| Run | Commit | Load average | Result |
|---|---|---|---|
| Audit, compact, 2,000 a second | `3ea57db` | 50 to 60 | **Failed**: front ends took 2.2, 2.4 and 2.9 s to their first login. All else held |
| `faults.toml` | `9d07c97` | 50 to 110 | **Failed**: 626,423 late outcomes, and market data 2.2 s behind three times. The load was itself 7.8 s late at the median |
| Audit, spread, 2,000 a second | `91b325d` | Up to 87 | Passed. The longest wait was 1.03 s |
| `faults.toml` | `8f23c26` | 17 to 41 | Passed |
| Audit, compact, 10,000 a second | `8f23c26` | 12 to 20 | Passed, with 1.08 million requests, of which 32,890 were shed. The longest wait was 0.95 s |
| TLS, with the default load processes | `8f23c26` | 36 to 67 | **Failed**: 35,451 late outcomes. The load could not keep its rate, and was 37 s late at the median |
| TLS, 4 load processes | `8f23c26` | 73 to 100 | **Failed**: 21,228 late outcomes, of up to 9.3 s |
| TLS, 8 load processes, 10,000 a second, only the first pause | `8f23c26` | 57 to 71 | Passed. The worst wait was 1.03 s |
| TLS, 12 load processes | `8f23c26` | 59 to 81 | **Failed**: 15,952 late outcomes, of up to 4.7 s, and market data behind 20 times |
| Audit, compact, 10,000 a second, seed 2 | The last | Up to 52 | **Failed**: a killed replica's return added 100 ms. All else held, with 1.10 million requests and 35,832 shed |
| `faults.toml` | The last | 17 to 39 | Passed |

"The last" is `3b5fe0e` together with the change that begins to shed after half a second. The first two failures were followed by passes without a fix aimed at them. A starved machine is the likely cause, but that is not proved.

| Worst wait, ms | No fault | Replica killed | Paused | Corrupted | Isolated | Disconnected |
|---|---|---|---|---|---|---|
| Audit, `3ea57db` | 93 | 117 | 75 | 134 | 51 | Nobody |
| `faults.toml`, `9d07c97` | 10,945 | 14,607 | 14,607 | 12,415 | 15,837 | No trader |
| `faults.toml`, `8f23c26` | 69 | 23 | 10 | 13 | 9 | No trader |
| Audit, `8f23c26` | 61 | 43 | 35 | 34 | 30 | Nobody |
| Audit, the last | 36 | **136** | 38 | 24 | 27 | Nobody |
| `faults.toml`, the last | 45 | 53 | 22 | 53 | 12 | No trader |

The 136 ms did not come at the kill. Waits were over 70 ms for half a second from the moment at which the restarted replica became live, and the audit was not itself held up then. The audit's nodes
do not warm up, and the machine was busy, but front ends should hide a cold replica too. **The cause is not known**, and the run was not repeated. In that run the doctored record for this check went
unnoticed, because its delay was smaller than the real one. It now exceeds every real wait.

On `8f23c26`, `./meridian up` reached a first trade in 6.9, 7.7 and 7.6 s. Its processes then had 1,397 to 1,409 MB by `Pss`, and 1,730 to 1,741 MB by `Rss`.

## Losing a front end under TLS

The runs with TLS had the traffic of `faults.toml`, and `--tls --gateways 3`. They paused front ends for orders and feeds, isolated front ends for orders and drop copy, killed a relay, paused a risk replica, and
lost the quorum for 10 s. In the last two at the full rate, the long waits came when about 2,000 sessions had to leave a front end at once. The backlog of the outage was answered within 1.4 and 0.9 s.

Each of those sessions needs a handshake, and another whenever it gives up on one front end and tries the next. More load processes halved the waits, so the load's half of the handshakes is part of the cause. But with twelve
its own p99 was 0.9 s, which does not explain 4.7. **This is open.** It needs an idle machine, and a count of the handshakes that are abandoned. Under TLS a front end also grew to 1.3 GB, against 0.3 without.

## Also seen, and left

- Without a quorum, front ends for feeds and drop copy close their clients after 1.5 s, and each client then dials about ten times a second. So 110 subscribers were turned away some 8,000 times in an outage of 10 s.
  Thousands of subscribers would dial faster than a thread accepts ([189](189-attacking-the-front-ends.md)).
- Sessions do not return to a front end that has restarted. So in `faults.toml` only the first fault of an orders front end moves thousands of sessions, and the next two moved 41 and 165.
- The audit's first calm stretch comes while the JVMs are still compiling, which can raise the wait that the faults are compared with. It prints all five figures.

# The check of release 0.3.0

## The problem

This release changed what clients see: timelines, declared feeds, statements, one FIX session for each engine, and sums. The outsider could no longer log in,
and nobody but their authors had tried the fixes. This entry has what was tried from outside, and what it found. [301](301-runs-of-the-outsider-for-0-3-0.md) lists every run.

## Keeping the outsider as strict

| What changed | What the check would have lost | What it does instead |
|---|---|---|
| Engines no longer share FIX numbers | A report that one engine had, and another got as a gap fill | Copies are joined by report number. Every session must have every number, and each is read again from 1 through another front end |
| A new timeline ends deadlines | Believing every `DeadlinePassed` near an outage would excuse any wrong one | The start lies between the last record that was sent under the old name and the first login under the new. Only there is the outcome believed, and for an unmarked request that is dated before its login |
| The stream stays for four days | Schedules with tiny files would never drop history | They set a period of 1 s. Those that fill disks or archives keep the default, since a short period would excuse a loss |

The rules came from the documents. The new FIX messages did not: `drop-copy.md` still described shared sessions, so their tags were read in the code. It has been rewritten since, and agrees.
`rules.md` did not say that a statement has `isCopy` Yes outside the main session.

Three of the model's failures were its own: that flag, a hash that covered the SenderCompID of fetched reports, and a withdrawal that was rightly refused between a timeline's start and its first login.
The self-test also showed that the venue's fee balances, which queries now give, went unchecked.

## What it found

| What a client saw | Cause | After the fix |
|---|---|---|
| **Under default settings, old responses, reports and feeds were gone for good.** A healthy snapshotter also fenced itself | Since 3cc993e2, the archive was cut at a snapshot marker before the second thread had published the output before it. Both snapshotters dropped that output without a word | `replicas` and `wild` held, with the same seeds |
| **After a restart of only the sequencers, hundreds of traders were told `history_lost`,** although nothing was lost | 97573c1d dropped the call that ends connections with their timeline. The tests' replicas made that call themselves, so they still passed | Six such restarts in a row held |
| A transfer under the number 4711 was paid again under the text `4,711` | A number left no skeleton | `004711`, `4711.0` and `4,711` are refused |
| After a new timeline, a client that marked its old orders had fresh ones rejected with `DeadlinePassed` | The front end counted a marked order as misdated, and expired those behind it | Not seen again |
| The same, twice, for an order that had 1.4 s left in the case that was examined | By reading, the front end's estimate of venue time lagged by the backlog | Not seen again |
| After a restore, sessions could not log in at a front end that had run on | R33, which had just been found by reading | The front end halts, and serves once it is started again |

The first two were regressions, each under an hour old. The first was wrongly put down to a power cut and a wiped disk, until it showed in a run with neither.

## What is still open

- **The backlog after every node has restarted takes more than 2 s** from when they are ready (promise 37). That was so in most such acts, on processors that were over 90% busy.
- **A failover in an overload made outcomes late** (promise 43), in the one run that was made: 20,000 of 1.7 million, and the worst took 3.1 s.
- A restarted front end took 2.5 to 5.7 s to accept logins (P20).
- A reference that a spreadsheet has turned into `4.711E+03` is a new one, and pays again. `meridian reference` does not mention a similar reference that has been used.
- With no risk replica, `meridian order` and `withdraw` fail, since they first ask a query. A program can still close its position.
- A client that names no timeline is judged by its number alone, as `protocol.md` and `market-data.md` admit.

These were not tried: a run at peak or on free processors, a FIX engine or a subscriber across lost history, a disk that fills slowly, the alerts, a mended binary after a poisoned record,
the Java library's refusal of plain TCP, PostgreSQL and `meridian web`. The outsider sends no reduce-only orders.

## What held

| Tried on real processes | Result |
|---|---|
| The reproductions of U1 to U10 and T1 to T3, on fd8baa3a | 11 said "gone". U4 and U5 lost their scene, since a perpetual needs feeds. With `--allow-fewer-feeds`, and `set-limits` for U5, both pass on e763823e |
| The outsider of a8213a42, with that release's library, under TLS. A leader and a replica were killed, the power was cut, `migrate` ran, and the same clients traded on through two more faults on c174478c | 121,292 records were carried over. Every response, feed message and report was read back unchanged, and the model held. It had been told to pass over new messages and fields, and to believe `DeadlinePassed` (1,025 times). 96 prices from the outage were refused, as the new rules say. Times were missed |
| Sequencers restored from a copy, while replicas, front ends and a trader ran on | The trader got `history_lost` at both front ends, with and without the timeline's name. The lost fill was in no report or balance |
| A core that throws on one order, under load, twice: with the leader killed and a witness wiped, and with every node killed | `reject-record` had it trading after 5 s and about 16 s. Every promise held, also after each witness was wiped |
| References retyped in other case, with other blanks or with a leading apostrophe; a withdrawal under a deposit's reference | Nothing moved |
| The same migration on 3acd7350, with each witness wiped afterwards | Every answer was right, and times were missed. In the run before, the old model stopped at a refusal to the operator, probably a withdrawal while prices were refused. It was then taught that rule |
| The history's node killed under load; the venue restored beneath it | `reconcile` found no difference at 2 million records. After the restore, `fills` and `reconcile` refused and named the records |
| A goodbye behind 1,500 requests that were held back | The order was cancelled after 8 ms |
| `trade.py` to an address beyond loopback, without TLS | It sent no byte |
| T6: a wiped leader at 2 million records; a front end and the leader paused together under TLS, twice | Ready after 11.6 s, in term 2. The worst waits were 1.3 and 0.8 s. Neither half of T6 showed |

## Changed tests

Every removed or altered line of a test from a8213a42 to 315578b7 was read, but for a few lines of the audit and the bodies of deleted files, whose cases were compared by name. Most follow a rule that changed on purpose, or went with the code that they tested. Three claim less than they did:

- `BoundedWaitTest.windowsCostTheVenueNoOrders` now counts at the end of the overload, and not a second later. In the old form it failed by 3.4%.
- `WarmUpTest` now waits up to 30 s for its clients to be served, where the warm-up had 2.5 s.
- `ActionCopiesTest` lost a case of K38 that was expected to fail. That bound is now a stated limit.

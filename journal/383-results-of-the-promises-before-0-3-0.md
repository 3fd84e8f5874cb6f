# 383: Results of the promises before 0.3.0

These results stood in `docs/promises.md` and `docs/guarantees.md`. The numbers are the rows of [the list of promises](../docs/promises.md).

## When the list was made

At c2afe8e, 42 of the first 67 rows were broken, 20 held as far as they were checked, and 5 had no result. "Held" means only that it held in the runs that were made.
Each ID has a file in `bugs/`.

| | The outsider | Broken by, elsewhere |
|---|---|---|
| 1 | held | D1, R5, F3 |
| 2 | held | R1, D18 |
| 3 | held for all that clients were told | D1, D3, R1, S1 to S3, K2, K5 |
| 4 | held for wiped relays and replicas; damaged files not checked | R9, D15, K3 |
| 5 | held | D2, S3 |
| 6 | held |  |
| 7 | held | D1 |
| 8 | held |  |
| 9 | held |  |
| 10 | held |  |
| 11 | held |  |
| 12 | held for one operator's deposits and withdrawals | S4, K8 |
| 13 | held | D4, D5 |
| 14 | held |  |
| 15 | held; the 5 s not checked |  |
| 16 | held |  |
| 17 | held |  |
| 18 | held for a corrupted leader; the rest not checked |  |
| 19 | held |  |
| 20 | held for spot; margin not checked | M4, R2 |
| 21 | not checked | R3 |
| 22 | held | R3 |
| 23 | held | F1 |
| 24 | held |  |
| 25 | held; the 100 ms not checked |  |
| 26 | held | F2 to F4, F6, F8 |
| 27 | held | F7 |
| 28 | held that nothing was refused; a full archive not checked | R5, R7, F5 |
| 29 | not checked | F9, O6 |
| 30 | **BROKEN (P6)** | R15, F11, F14, C2 |
| 31 | held | D9, C3 |
| 32 | **BROKEN (P2)** | D13 |
| 33 | held, with up to 12,000 sessions | O3, O11, C3 |
| 34 | **BROKEN (P3)** | O4, O5 |
| 35 | **BROKEN (P1, P7)** | O2, O12, O13, K23 |
| 36 | **BROKEN (P1, P6)** | O2, R14 |
| 37 | **BROKEN (P5)** | O14 |
| 38 | held |  |
| 39 | held |  |
| 40 | held | R14 |
| 41 | **BROKEN (P3)** under TLS; held without |  |
| 42 | held |  |
| 43 | held for a small capacity; the project's own two workloads not run, and the README says that they fail | O7, O8, C1 |
| 44 | held; operators' turns not checked |  |
| 45 | not checked | O9, O10, M9 to M11, S16, F9, F13 |
| 46 | not checked | O1 |
| 47 | held |  |
| 48 | held |  |
| 49 | held | R2 |
| 50 | held forwards; back not checked | R4, R8, D8, S13, S14, S22 |
| 51 | held | D10, D14, D15, R6, R10, R11, R17 |
| 52 | not checked. A replica's warm-up can fail (P8) |  |
| 53 | held for power cuts; two damaged disks not checked | D16 |
| 54 | not checked | D2, D12, R9 |
| 55 | not checked | M4, S9, K20 |
| 56 | not checked | D1, D7, D11, S12 |
| 57 | **BROKEN (P4)**; the rest not checked | D6, D8, R4, S10, S13, S20 |
| 58 | not checked |  |
| 59 | held that balances follow from own fills; collusion not checked | M1, M2, M8 |
| 60 | held |  |
| 61 | **BROKEN (P2)**; the fund's bound not checked | M3, M5 to M7 |
| 62 | not checked |  |
| 63 | not checked |  |
| 64 | not checked | S5, S8 |
| 65 | held for a minute, with two perpetuals and few subscribers | C1, C3 |
| 66 | not checked. By reading, it has P1 | O2, O15, O16 |
| 67 | not checked |  |

## At release 0.2.0

Each row gives the latest result at that release, and what was still broken.
The numbers are runs of the outsider. The journal has them all, with their commits and the failures too: [192](192-the-promises-checked-from-outside.md#every-run) up to 48, [198](198-the-promises-checked-again.md#every-run) up to 92, [199](199-the-promises-checked-a-third-time.md#every-run) up to 120, [200](200-the-promises-checked-after-the-fixes.md#every-run) up to 138, [201](201-margin-feeds-and-foreign-disks.md#every-run) up to 182, and then [202](202-the-promises-checked-at-the-close.md#every-run).

"Held" means only that it held there, mostly at up to 20,000 requests a second, on a shared machine. Only the runs from 219 on had the last code. "Every run" means those from 183 on.
IDs are [known issues](../README.md#known-issues), and one that is named beside "held" breaks the promise in a case that the runs did not reach. "Tests only" means that nothing outside `mvn verify` has checked it since the fixes.

| | Promise | Latest result |
|---|---|---|
| 1 | A fault never costs a right answer | Held in every run. D30, D31, D34, R32, F3 and R3 are partly open |
| 2 | An old or empty disk catches up first | Held in 208 and 219, and after a reboot in 222. Held for another cluster's disks in 223. D31 and D34 are partly open |
| 3 | Nothing saved is lost | Held in every run, also through lost quorums in 203 and 220 and a full archive in 216. D30, F21, K20, R1 and R28 are partly open |
| 4 | Other data is recomputed | Held in 224, and for wiped relays and replicas in 219 |
| 5 | Acknowledged only once fsynced on a majority | Held through power cuts in 219, 221 and 222 |
| 6 | Without a majority nothing is answered or guessed | Held in 195, where none of the requests that were sent meanwhile was answered |
| 7 | Exactly once | Held in every run |
| 8 | A copy is dropped | Held in every run |
| 9 | A login ends earlier connections | Held in every run |
| 10 | One outcome for each request, in order | Held in every run |
| 11 | One global order | Held in every run. R32 is partly open |
| 12 | A transfer is made once | Held in every run, for one operator |
| 13 | Venue time | Held with one wild clock in 184 and 210. D28 is open |
| 14 | One state hash | Held in every run |
| 15 | A diverged replica is fenced | Held in 192, which checks the 5 s |
| 16 | No healthy node is fenced | Held in every run |
| 17 | Nothing uncertified is heard | Held in 195, with two witnesses paused, and in 192, with one corrupted |
| 18 | A wrong or removed sequencer has no say | Held for a corrupted leader in 184, for another cluster's disk in 223, for twins in 155 and for members in 161. D34 is partly open |
| 19 | All parties agree on each fill | Held in every run |
| 20 | Output follows from the rules | Held in every run, for spot books, marks and margin, and from 186 on for what funding is owed. Held for orders that are cut short in 144. The funding index and the matching of perpetuals by tests only |
| 21 | Damaged output is not passed on | Held for memory in 192, and for disks in 224. Links between nodes by tests only. So are clients' links |
| 22 | Responses have no gap or retraction | Held in every run |
| 23 | Feeds have no gap or retraction | Held in every run |
| 24 | Snapshots and levels are exact | Held in every run |
| 25 | Conflated levels | Exact in every run. The 100 ms by tests only |
| 26 | Drop copy | Held in every run, also for firms that reject reports, in 218 and 221. F3, F21 and F22 are partly open |
| 27 | Answers to queries | Held in every run |
| 28 | Output is refused by name, or served | Held in every run, with a full archive in 216 and with every archive destroyed in 188. F22 and R28 are partly open |
| 29 | A slow reader loses nothing and delays nobody | Held for subscribers and firms in 212. Traders that stop reading lost nothing in 210 |
| 30 | Readers stay within 2 s | **Broken** just after outages with restarts, in 203 (P25), 214 and 218 (D23). Held under overload in 197. C2 and K33 are partly open |
| 31 | Two seconds when the leader fails | Held in 184, with waits of up to 0.7 s. K30 is open |
| 32 | The same when it is cut off | Held among three sequencers in 190, with waits of up to 0.6 s, and among five in 168 |
| 33 | The same when a front end fails | Held in 193, with waits of up to 1.2 s, and earlier at the peak with 12,000 sessions. Not run at 16,000. L1 is open |
| 34 | The same with TLS | **Broken** in 196, with 6,000 sessions on full processors: waits reached 34 s, and 10 s before any fault (P3). It last held in 65, with 360 sessions |
| 35 | The same when a front end is cut off | Held in 193, and for partial cuts in 165 and 169. P16 is open |
| 36 | The same for a machine or relays | Held for relays in 191, and for machines in 180 and 216 |
| 37 | A backlog is answered within 2 s | **Broken** whenever cold nodes met a large backlog on full processors, last in 221 and 222 (D23, O7), and in 207 also for clients that keep their windows. **Broken** in 203, where replicas waited for the election (P25). Held in 195, where no node restarted, and in 220 |
| 38 | A rejected order never executes | Held in every run |
| 39 | Deadlines | Held in every run |
| 40 | A replica's or relay's fault goes unnoticed | Held in 191 and 192. P17 is open, and K31 partly |
| 41 | A front end speaks, and restarts within 2 s | **Broken**: a restart took 2.6 s in 193, and 11.4 s with TLS on full processors in 196 (P20) |
| 42 | Cancel-on-disconnect | **Broken** with TLS on full processors in 196 (P3). Held in every other run, where the outsider allows 5 s. O26 is partly open |
| 43 | Two seconds at twice the capacity | **Broken** in 197, where 21 requests at the start of a flood took up to 2.11 s (P22). That is for a small capacity. C1 and O7 are partly open |
| 44 | What is shed, and when | Held in 197 and 202. **Broken** in 196, where orders were shed with no fault (P3). Operators' turns by tests only |
| 45 | No client or stranger delays others | Held in 166, and beside sweeps in 144. K17 is partly open, and K18 is open |
| 46 | A session within its allowance is not held back | Held in 200 and 212. Bad bytes held in 166 |
| 47 | A switch applies at one number | Held in every run |
| 48 | A misplaced switch is fenced | Held in 192 |
| 49 | No switch that a replica lacks | Held in 198, also through an outage |
| 50 | Rolls, forwards and back | Held both ways in 198, with waits of up to 0.2 s. Not shown at the peak (C4). S44 is partly open |
| 51 | Every node comes back | Every node came back in every run, and none exited unasked. **Broken** in that they took 31 to 63 s with TLS on full processors, in 206, 210, 214 and 221 (P25, P20). K22 and R1 are partly open |
| 52 | A replica 150 million behind | Not run by the outsider. The workload `catchup` [passed](../docs/performance.md) on an earlier commit |
| 53 | A majority that has lost data waits | Held for two and three lost disks in 220, and for old disks beside restarted relays in 203. Two damaged logs by tests only. D30 is partly open |
| 54 | Full and failing disks | Held in 150, and for failed fsyncs in 201. K20 and R28 are partly open |
| 55 | Disks and memory stay bounded | In [an hour with faults](203-an-hour-with-faults.md) the stream and the Raft log levelled off. Most processes still gained 1 to 3 MB a minute, so a bound on memory is not shown. K20 is partly open |
| 56 | Sequencers, witnesses and machines are replaced | Held for witnesses in 199, for sequencers in 161 and 219, and for machines in 155. P11 is open |
| 57 | Tools say only what is true | Held for `override` and `put-back` in 220, for `witness` in 199, for `hashes` in every run, and for `drain` and `ready-to-stop` in 154. The alerts by tests only. S44 is partly open |
| 58 | Operators' actions are sequenced | Held for `override` and `put-back` in 220. The rest by tests only. A node takes 1,024 actions in one outage, and as many again that are not repeats |
| 59 | Nobody takes money that is not there | Balances followed from own fills in every run. Collusion by the search for theft only. K12 and M12 are partly open |
| 60 | Money is conserved | Held in every run |
| 61 | Liquidation | Held in 217, with 592 liquidations, and no healthy account was liquidated in any run. **Broken** in 186 and 203, where two accounts waited 4 s for restarted replicas (P25). The fund's bound by tests only. C2 is partly open |
| 62 | Passwords | Held in 210 and 212. Drop copy by tests only |
| 63 | A session does only what its kind allows | Held for five requests and queries in 166. The rest by tests only |
| 64 | Keys | Tests only: `KeyRightsTest` tries each kind of key at each port |
| 65 | The peak | Held in 230, on the last code, for 45 s with four faults, with two perpetuals and few subscribers. See also [performance.md](../docs/performance.md). C1 is partly open |
| 66 | The client libraries | The Java one held in 212. The Python one by tests only |
| 67 | The release and the README's commands | Not run here |
| 68 | A trader can always cancel | Held in 197 and 212 |
| 69 | Allowances are exact | Held in 200 and 212, and for accounts' allowances in 144 |
| 70 | No session fills the sequence with waste | Nobody was delayed in 166. The amount by tests only |
| 71 | A refused login harms nobody | Held in 166. F12 and O25 are partly open |
| 72 | Disabling and blocking | Held in 210 and 212. Unfinished mass cancels by tests only |
| 73 | A healthy trader can close | No new closing order was refused for margin against the rules in any run. Market orders by tests only |
| 74 | One wild price moves nothing | Held for one wrong feed of three in 214 and 217. One feed and two by tests only. K12 and M12 are partly open |
| 75 | An iceberg stays hidden | Held in every run |
| 76 | No role holds up another | **Broken** by the fix of K31: the core now waits 250 ms for a late role, or 2 s in a replica that is no witness and has only that role, where 50 ms are promised. The rest by tests only |
| 77 | A replica serves only near the head | Held for a wiped machine in 224. The half second by tests only |
| 78 | Failed writes and damaged files | Held for failed fsyncs in 201, and for damaged files in 224 |
| 79 | Reused files | Held in 219 and 221. Backups by tests only |
| 80 | Twins | No false twin in any run. Real sequencers and replicas did no harm and were reported, in 155. Front ends by tests only |
| 81 | Strangers at nodes' and admin ports | Tests only |
| 82 | A rehearsal does no harm | Held for warm-ups in every run that had them. `meridian rehearse` by tests only |
| 83 | Old and new builds together | Held in 198, for a build without the newest rules |

Earlier results are in journals [190](190-checking-the-second-design.md) and [191](191-the-evidence-for-the-first-design.md). The audit's latest is run 66, which passed.
Its JVMs run without the optimising compiler, unless `MERIDIAN_JVM_FLAGS` is set. It starts no node twice over, damages no Raft log, changes no
password, warms up no node, asks no query and drops no history. The outsider does all of those.

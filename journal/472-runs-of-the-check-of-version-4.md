# 472: Runs of the check of version 4

These are all the runs of [the check](471-checking-cluster-version-4-from-outside.md), in the order in which they ended. They had 7 processors, and some of those from e4d24131 on had 14.
"Starved" means that builds, tests or other runs filled those processors, so a time that was missed proves little. The commit is the venue's, and the outsider was the newest at the time.

| Commit | Run | Result | Remarks |
|---|---|---|---|
| c211b4db | `chaos --seed 470001 --runs 25` | **24 of 25 passed** | This is the code of 0.3.0. Starved, seed 470016 had seven late outcomes, of up to 4.7 s, and risk was behind |
| f184f923 | `short` | **Broken:** 14 checks | The new fields of `Rejected` held stale bytes, so replicas were fenced. 3ea44263 mended that |
| 886f429e | `short` | **Broken:** `slow-restart` | A front end took 8.5 s to restart (P20) |
| 886f429e | `self-test-3 web=0 seed=4701` | The run could not be made | The annex could not read the schema |
| ef459cbf | `self-test-3 web=0 seed=4701` | The run could not be made | A plant broke the judge. The record held when it was judged again, but quotes, auctions and amendments did not exist yet |
| 7727f0dc | `drills/web_guards` | The run could not be made | The drill lacked an account |
| 7727f0dc | `annex seed=4702` | The run could not be made | The driver made no master key |
| 613f84a5 | `annex seed=4702` | The run could not be made | It wrote no `history.toml` |
| 613f84a5 | `drills/web_guards` | The run could not be made | The drill's own bug |
| 613f84a5 | `drills/web_guards` | **2 did not hold** | The replay at a second server. The drill's own order was also too low to fill |
| 613f84a5 | `annex seed=4702` | **Broken:** `model`, `slow-restart` | The annex held. The model lacked a rejection's figures |
| 28aec466 | `promotion seed=4703` | The run could not be made | Starved: an operator could not log in for 20 s |
| ade83429 | `drills/web_guards` | **1 did not hold** | The replay at a second server |
| ade83429 | `annex seed=4704` | **Broken:** `annex-late`, `annex-web-late`, `late`, `slow-restart` | Starved. Orders waited up to 2.6 s, and no answer was wrong |
| ade83429 | `promotion seed=4703` | **Broken:** `promotion-loss-unlisted`, `promotion-loss-untold`, `promotion-resumed-across-a-loss` | Quotes were not listed. The other two were the judge's mistake |
| 7a9b5b10 | `clearing-deaf-in-turn,clearing-paused-and-killed-in-turn annex=1 fix=1 rate=1000 sessions=200 relays=1 seed=4705` | **Broken:** `annex-executed-late`, `annex-late`, `drop-copy-late`, `feed-late`, `late`, `query-late` | 38 FIX orders executed late. Later it was so starved that a killed process took 9 s to end. Drop copy was 4.4 s late before that, which was not seen again |
| a25f70d6 | `promotion-2 seed=4706` | **Broken:** `alarm-without-damage`, `promotion-resumed-across-a-loss`, `promotion-turned-away` | Two healthy replicas were fenced. The act also broke the runbook |
| a25f70d6 | `standby seed=4707` | **Broken:** `annex-exactly-once`, `annex-late`, `annex-rejected-executed`, `annex-stream-gap`, `annex-stream-late`, `annex-web-late`, `drop-copy-late`, `feed-late`, `late`, `not-liquidated`, `not-logged-out`, `query-late`, `stuck`, `unserved` | Starved. Shed FIX orders and those at the standby had no answer, and a fill had no `orderLinkId`. `annex-rejected-executed` follows from the first |
| e6f8b9ce | `clearing-deaf-in-turn,clearing-cut-off-for-long,witnesses-stutter annex=1 fix=1 rate=6000 sessions=200 relays=1 seed=4705` | **Broken:** `annex-exactly-once`, `annex-late`, `annex-rejected-executed`, `drop-copy-late`, `feed-late`, `late`, `query-late`, `rejected-in-calm`, `unserved` | Starved. Shed FIX orders again |
| e6f8b9ce | `promotion-2 seed=4706` | The run could not be made | Starved. No client had heard a lost record, which broke the judge |
| e6f8b9ce | The commands in the new pages, on the example venue | One example failed | It lacked the listing of an asset |
| 7ffe3de7 | `standby seed=4707` | **Broken:** `annex-late`, `annex-stream-late`, `annex-unanswered`, `annex-web-late`, `drop-copy-late`, `feed-late`, `late`, `query-late` | Starved, with waits of 18 s. FIX orders at the standby again had no answer |
| 7ffe3de7 | `promotion-2 seed=4706` | **Broken:** `promotion-turned-away` | Nobody was fenced. One engine was away for 70 s, probably dialling a silent address, and then had no answers |
| 7ffe3de7 | `self-test-3 seed=4708` | Held | All 65 plants were caught |
| 7ffe3de7 | `wild seed=4709 annex=1 web=1 fix=1 rate=1500 sessions=200 relays=1 acts=3 disks=ext4 tls=1 client_cpus=2` | **Broken:** `annex-late`, `annex-rejected-executed`, `annex-unanswered`, `annex-web-late`, `annex-wrong-report`, `disconnected`, `drop-copy-late`, `late`, `query-late`, `rejected-in-calm`, `slow-recovery` | Starved. FIX engines were locked out under TLS, so their orders stayed unreported |
| e4d24131 | `standby seed=4707 client_cpus=3` | **Broken:** `annex-web-late`, `drop-copy-late` | The moves' worst waits were 190 and 145 ms. Readers were late when the standby was cut off |
| e4d24131 | `clearing-deaf-in-turn,clearing-cut-off-for-long,witnesses-stutter annex=1 fix=1 rate=6000 sessions=200 relays=1 seed=4705` | Held | No FIX order was shed |
| 06f23c42 | `sequencers-killed annex=1 fix=1 tls=1 rate=1000 sessions=200 relays=1 seed=4710 warm_up=6` | **Broken:** `annex-unanswered`, `annex-wrong-report`, `model` | The lockout again. The model lacked a withdrawal's figures |
| ed83d723 | `annex seed=4711` | **Broken:** `model` | The same gap in the model. With that mended, the same record held: 16 faults, 335,000 requests, 13,512 named orders and 3,038 stops. Outside outages the worst wait was 1.4 s |
| 718dc2c5 | `sequencers-killed annex=1 fix=1 tls=1 rate=1000 sessions=200 relays=1 seed=4710 warm_up=6` | Held |  |
| ed83d723 | simulation, 2,500 seeds from 470001 | Passed |  |
| 718dc2c5 | `promotion seed=4712 client_cpus=3` | Held | Books were open 13 s after `promote`. Of 482 traders, 110 were told of a loss |
| 718dc2c5 | `promotion-2 seed=4706` | Held | Books were open after 16 s |
| 718dc2c5 | `drills/web_guards` | **1 did not hold** | The replay at a second server |
| 718dc2c5 | `surged annex=1 fix=1 web=1 rate=6000 flood=12 sessions=200 relays=1 seed=4705 client_cpus=3 read_back_percent=10` | **Broken:** `annex-web-late`, `late` | 72,000 a second on four processors: 143,198 were shed, and 247 took up to 3 s (O7). No answer was wrong, and no FIX order was shed |
| 718dc2c5 | `wild seed=4709 annex=1 web=1 fix=1 rate=1500 sessions=200 relays=1 acts=3 disks=ext4 tls=1 client_cpus=2` | Held |  |
| 718dc2c5 | `witnesses-stutter annex=1 fix=1 rate=6000 sessions=200 relays=1 seed=4705 read_back_percent=10` | **Broken:** `annex-late`, `annex-unanswered`, `disconnected`, `drop-copy-late`, `feed-late`, `late`, `query-late`, `rejected-in-calm`, `unanswered`, `unserved` | All nodes had one processor, which other work also used, so that FIX orders would be shed. None was reported so, and the backlog never drained |
| 718dc2c5 | `standby seed=4713` | **Broken:** `annex-late`, `annex-stream-gap`, `annex-unanswered`, `annex-web-late`, `annex-wrong-report`, `drop-copy-late`, `feed-late`, `late`, `not-logged-out`, `query-late`, `unserved` | Readers were late as before, and the first move's worst wait was 0.9 s. Other work filled the processors as the second move ended. The venue then stayed minutes behind until the load stopped, and the web and FIX clients had left before their last news. Whether it would have kept up otherwise was not shown |
| 718dc2c5 | `chaos --seed 471001 --runs 8` | **3 of 6 passed** | Starved, the last three were late, by up to 23 s, with no wrong answer. It was then stopped |

## Seed 4713 on free processors

`standby seed=4713` was run once more, on the same product code and with 32 free processors, to see whether starvation explained its failure. The two moves' worst waits were 88 and 76 ms.
It still **failed**, as earlier runs had, because drop copy took 2.6 s and the web API's reads were late while the standby was cut off.

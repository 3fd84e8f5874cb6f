# 083: Rolling forty nodes in three minutes

**Problem.** `upgrade.toml` leaves 190 s to replace 41 processes, with no order waiting 2 s. The first roll took 231 s (031).

**Runs.** The workload with only its last phase slowed, to 120,000 a second in the first run and 80,000 in the others, on one
otherwise idle machine of 32 virtual cores. The roll is at the workload's 40,000, but the first overran into the last phase, and
had its worst wait there. Other changes came in between the runs.

| How | Gateways | Roll | Worst wait in it | Shed in the run |
|---|---|---|---|---|
| One at a time; a gateway drained in 1 s; no warm-up | 8 | 260 s | 4.5 s | 4,263 |
| Spares in groups of four; warm-up (064) | 6 | 165 s | 9.4 s | 67,063 |
| Two spares beside each other replica; 3,000 sessions drained a second | 6 | 167 s | 2.2 s | 58 |

**Our wrong guess** was that a quiet machine would be enough. A replica still took 5 to 7 s under load, so one at a time cannot fit.
Half of the nodes are spares, matching replicas with no vote and no clients, and only they now overlap with anything. In groups of
their own they took 40 s, with a p99 of up to 217 ms. Beside other replicas they add about a second to each of ten steps.

**Sessions pile up** on the gateways that have not been replaced yet: of six with 10,000 each, the last would get 25,000
(reasoned). In the first run gateways could not accept connections, most likely for lack of files. They now refuse clients before
that, at `gateway_connections`.

**Draining in one second** sent 10,000 to 18,000 logins at the other gateways, and waits grew from the second gateway on. Spreading
them out cost about 30 s, and nearly cured it.

**Still failing.** In the last run three outcomes took 2.0 to 2.2 s, about when the third gateway was drained, and for 15 s more some took
over 1 s. The fifth and sixth drains, which had more sessions, stayed under 0.7 s. We do not know why, and a warm login is too cheap
to explain it (066). Next we would record which gateways the late sessions left and joined, and those gateways' collector pauses.

Everything else held in that run: every byte was right, nobody was fenced, and all 36 replicas agreed on one number for each switch.
The longest waits around the switch and the rollback were 63 and 46 ms, in a phase whose p99 was 53 ms. That is too noisy to show
what the switch itself adds.

**A later run passed**, on `8d79e4f`, with the same workload: a roll of 162 s, a worst wait of 194 ms, and nothing shed. In between,
the core had become a quarter cheaper (042), desks had begun to nap (006) and gateways to cap their connections. None of that was
aimed at the three late outcomes, so their cause is still not known. The waits around the switch and the rollback were 54 and 75 ms,
in seconds no worse than their neighbours, so the 50 ms bound is still not shown.

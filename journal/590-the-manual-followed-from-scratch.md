# The manual, followed from scratch

Can somebody who has only the repository run the venue? A reader who had not seen the project gave the commands that the pages print, at dd5c5995. The reader was a model.
Each thing was done once, on one heavily loaded machine, so no time here is a measurement. Machines were loopback addresses that shared one directory of keys, and a script stood in for systemd, but restarted nothing by itself.
Simulated traders ran on the local clusters, and not on the deployed ones. Results were judged by `status`, `hashes` and balances, not by a record of every client's orders.

## What was followed

| Page | On | Result |
|---|---|---|
| The README, without `testing/run` | A fresh clone. From an archive, most of the commands and the ccxt program, but not `demo` | It worked |
| A fenced replica, a misbehaving trader, restarting a front end, two witnesses down | A local cluster, from the archive | They worked, with stumbles 2 and 5 |
| No price quorum, a price near its ceiling | The same | They worked |
| The commands for the insurance fund, retention, capacity, overload and `reject-record` | The same, without the trouble that they are for | Each was carried out or refused as its page says |
| The practice for upgrade and rollback, and `rehearse` | A local cluster | It worked |
| Deploying, and markets, accounts and money | The 19 nodes of `deploy/cluster.toml`, with keys and heaps of 1 GB | They worked, with stumble 6 |
| Replacing a machine at a new address, stolen keys, replacing the authorities, `deploy/roll` of three nodes | The same | They worked |
| One sequencer dead and one rebooted; then all three disks lost, and `put-back` | The same | The hashes agreed, and the account that was compared was unchanged. Stumble 4 |
| Losing a site, the old site's return, `lost` and `move` | Two sites of ten nodes, without keys | `lost` listed the one withdrawal that the standby had missed. Stumble 7 |
| Adding rules, steps 1 to 6 without the text in `rules.md` | A clone, with the rule that a reduced iceberg loses its place | Its test and all three recorded histories passed. Stumble 1 |

## Stumbles, each now mended in its page

1. After the steps for new rules, `deploy/release` died with `NoClassDefFoundError: RulesV2`, because it names the newest jar too. With that name changed it packed both archives. The outsider's driver has the same name in it.
2. `meridian account 12` is refused with `NotPermitted`. An operator must add `--session 1`.
3. The reader skipped `put-back` by mistake, and found that `override` does not refuse then. See the first fault below.
4. After a `put-back` that lost nothing, `status` mentions `meridian found`, and `override` says that history ends at entry 1.
5. A replica was fenced at 9201 and its evidence was named 9204. The page's example suggested that the file's number is the one before the bad record.
6. The steps for deploying make keys for `alice` and `bob`, and did not mention `MERIDIAN_OPERATOR`.
7. The standby's only relay had been killed, and was two records behind its replicas. They halted at the promotion, and `promote` waited in silence until it was stopped after 150 s. Once the site's nodes were all started again, the rest of the runbook worked.
8. `fund-insurance`, given again with its reference, exits with 1 although the money is booked.

## Faults of the product

All have since been mended ([610](610-override-asks-the-relays.md)).

| Fault | To reproduce it |
|---|---|
| `override` gives up certified records that a running relay holds, and does not say so, although `status` advises `put-back`. Here it gave up 37 | Kill all sequencers under load, the leader first. Empty the other two, and start all. When they say `a relay holds records beyond the best log`, override one with `--accept-data-loss` |
| After `put-back`, the sequencers say `only sequencers [] have their data` and `A new cluster begins with meridian found`, which the runbook forbids | Empty all three sequencers, start them, and run `put-back` and `status` |
| `override` speaks of a Raft entry, which no other step shows: `History is taken to end at entry 1 of term 1`, with all 9,936 records kept | Go on from the last, with `override` |
| Without a certificate, `status` warns of `the venue's capacity of 0 open orders`, which is really 2,000,000 | Deploy with keys and `-Xmx1g`, and run `status` as a user who has no key |
| If `MERIDIAN_OPERATOR` names a key that is missing, no command says so. An action asks for `the Meridian-Operator header` and a certificate | Run `keys --revoke bob`, and then `transfer` as `bob` |
| `promote` and `up` do not say what they wait for | Stumble 7; and `up` in the first fault's state, which was silent for the 40 s that it was given |
| `demo` does not say why orders were rejected | On a starved machine it rejected 6,040 of 10,000, with a longest wait of 2,708 ms, and passed |

## Not reached

- An upgrade from 0.3.0, a change of cluster version, and the migration from 0.2.0.
- A full disk, a real poisoned record, a suspect index price, overload, damaged archives, a history that is behind, and backups.
- Adding a front end, expired keys, disks with different histories, no snapshot left, and every action refused.
- Real systemd, and copying keys between machines.
- For the new rule: `testing/run`, the linters, `chaos`, `bench`, and switching a cluster to it.

# The other runbooks, followed

[Journal 590](590-the-manual-followed-from-scratch.md) left pages that nobody had followed. A second reader gave their commands, at 7c227537. The reader was a model, and read the manual but not the source.
It listed the jars' classes and methods, to plant a bug and to write two small clients.

Every cluster was local, and each thing was done once unless it says otherwise. Several clusters shared five processors with other work, and the machine's load average was 150 to 270.
Simulated traders ran except where it says "idle". Results were judged by one account's balances and by `hashes`, and by `reconcile` where it says so. Only the row for overload counts every order of a client.

## What was followed

| Page | The trouble that was made | Result |
|---|---|---|
| Backups, to a directory | A drill beside the original, and `--verify` at a time | The drill had the same balances, and reconciled. Fault 2 |
| Backups, to SeaweedFS, with keys | The continuous backup was killed, the store was stopped for 70 s, and every disk but the history's was lost | Three calls with `--nodes` restored it. Of the account's orders, only the one after the backup had stopped was lost. It reconciled after `rewind-history` |
| A damaged backup | Four bytes of the stream were changed | It named the object, and `--without-history` verified to the end |
| Upgrade and rollback | From 0.3.0 to this build and version 4, and back to version 3 and 0.3.0 | 0.3.0 had the fill that was made under version 4. One backup went on across the upgrade. Stumbles 1 to 3 |
| Migration on one machine | Every process of 0.2.0 was killed. Version 4 was finalised afterwards | Balances, position and order were kept. Fault 3 and stumble 4 |
| Migration on separate machines | Directories were copied by rsync, on one machine | Fault 1 and stumble 5 |
| A poisoned record | A jar was changed to throw on every buy by amount | Both ways worked, and reconciled. Stumble 6 |
| A full disk | A tmpfs of 2 GB was filled until 200, 100, 50 and 0 MB were left | It took closing orders, then halted, and then its sequencers stopped. With room it traded again, and reconciled. Stumble 7 |
| The history is behind | Its node was killed, and two fees were changed in its database | `reconcile` found the ten atoms, and an older copy of the database mended them |
| Kept output | A chunk was damaged. Both snapshotters were emptied | A new chunk was found and mended. In an earlier try, one that was damaged while its node was down had not been noticed 20 s after the start, when that try ended. The emptied archive that was looked at had its chunks again |
| A suspect index price | One wild feed; one silent and one wild; two wild | Each row worked. Stumble 8 |
| Overload, idle | One session sent 22,144 market orders in 25 s. All sequencers' disks stalled three times for 2.5 s, and the lead was moved | 16,074 were accepted, and the account gained exactly their quantity. 2,055 missed their deadline, and the library refused 4,015. The venue shed none. Stumble 9 |
| Adding a front end | The others were told by `readdress`, and not restarted | It became ready. No client used it |
| Expired keys, idle | Keys were made with a clock that was set back, and ended while the venue ran | `meridian keys` brought every node back with no restart |
| Two disks have different histories, idle | After a restore, two sequencers were given their old disks | `override` refused until they were emptied. The restored timeline was kept whole. Stumble 10 |
| No snapshot is left | After history was dropped, four replicas lost their disks, and the fifth its snapshots | `accept-state` worked, and the account was right |
| Every action is refused, idle | 1,035 actions with no quorum | The last 11 were refused. Another operator's name worked, and so did renaming the copies. They were all gone once there was a quorum |

## How long a poisoned record stops trading

The goal is a minute. A script followed the page, with the mended build at hand and only a few thousand records to replay. These are the seconds from starting the command that sent the poison until another session had a fill. The ways were run in turns.

| Way | First | Second | Third |
|---|---|---|---|
| Reject the record | 14 | 12 | 12 |
| Start a mended binary | 77 | 39 | 34 |

An earlier try of each took 11 s and 90 s, counted from when `status` showed the halt. So the mended binary missed the minute twice in four tries, on starved processors. No quiet machine was free, so that figure is not known.

## Files as people save them

`cluster.toml`, `history.toml`, `passwords` and `api-keys.master` were saved in 72 ways, and read by commands against a running cluster. The first three were also tried with a byte-order mark, in UTF-16 and in Latin-1.
None was seen to be misread. Line ends of Windows, a byte-order mark, spaces and comments changed nothing, and other encodings were refused by name.
A no-break space, a code fence and line ends of old Macs get only `line 1 is not valid TOML`. For `api-keys.master`, only that a key was made was checked, and not its secret.

## Stumbles, each now mended in its page

1. The way back began with `meridian rollback`. After an upgrade from 0.3.0, which changes no rules, that needlessly put every book on rules 1, which have no icebergs.
2. `upgrade --to previous` does not go to the last release, but to this build without its newest rules.
3. An upgraded venue needs `api-key init`.
4. The directory of a new SQLite database must exist.
5. The printed `rsync` fails until `copies/` exists. And after those steps, `up` on a local cluster starts the old release.
6. `meridian upgrade` cannot bring a mended binary to a halted local cluster. It said nothing in the 40 s that it was given.
7. `up` cannot start a node on a disk with no room, and the page did not say to tell traders that their orders are gone.
8. `set-feeds BTC-PERP 2,4,6` is refused until session 6 has been opened.
9. Traders saw `Overloaded` while `orders_shed` and `overload_warnings` stayed at 0.
10. "A relay holds records that this sequencer lacks" reads like the case for `put-back`, and is not.

## Faults of the product

The first three are mended. Their steps were followed again at 75b0a40a, and worked; going back was then tried only with `--node-directory`, beyond its refusal.

| | Fault | To reproduce it |
|---|---|---|
| 1 | A migration on separate machines could not be finished. Every sequencer refused its new files, because their list had a lock file that went when the preparing process ended | Run steps 4 and 5 as separate processes |
| 2 | A drill could add its own trades to the real venue's backup, which then verified as sound, and refused the real venue | `backup --to PLACE --cluster drill` |
| 3 | Once version 4 was final, `migrate --undo` reported success and undid no node. It replaced the cluster file with the old one, and neither release's `up` worked | Migrate, activate, finalise, `down` and `migrate --undo` |

These lose nothing, and were open when they were last tried:

- `meridian snapshot` said nothing for 150 s while both snapshotters waited for room.
- If the directory of the history's SQLite file is missing, `up` gives no note, and `fills` says only `SQLITE_CANTOPEN`.
- With the sequencers down on a full disk, `account` says that a front end `has not reached sequence number 0`.
- A slow but healthy `up` printed its list of waiting nodes six times.

## Not reached

- Shedding by the venue, and with it most rows of the page for overload.
- Two copies that differ, damage to the stream's files or its archive, a backup that is over a day old, and PostgreSQL.
- Real systemd and real machines, and `deploy/roll` from 0.3.0. No alert was seen to fire, since no Prometheus ran.

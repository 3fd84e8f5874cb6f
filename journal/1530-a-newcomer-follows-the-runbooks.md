# 1530: A newcomer follows the runbooks

A model that had written neither the code nor the manual followed the runbooks on local venues with simulated traders. It used only unpacked release archives, of three builds between the commits 6a59cdfa4 and 34ef0b55f. The machine was very busy, so no timing was judged.

## The main job

The archive's Python client sent 300 orders while the leader was killed. All 300 were accepted, and the account gained exactly their quantity. The balances were the same after every process had been killed and started again.

## The runbooks

No step lost a confirmed record without saying so, and no bug of the product was found.

| Scene | Result |
|---|---|
| Two histories, with two disks of three on the abandoned one | As written, and nothing was lost. The page now says that `recover` is needed afterwards |
| Settling a loss, after `recover` and after a start on copies | The front ends halt only once the replicas are back, so step 1 left them down. `recover` names only the section on opening the books, which now points back |
| Three clocks that disagree, and an outage of two days, by libfaketime | The steps work. Nothing led to them, since `status` shows every node as ready. The page did not say that `accept-time` cannot be undone |
| Refused actions, after a script had left 1,024 copies | As written. The last paragraph described a load that the code no longer makes |
| PostgreSQL stopped, restored from a dump of 0.5.0, half restored, and with fills deleted | As written |
| From 0.5.0 to a final version 6, with a backup and a history of 0.5.0 | `--finalise` refused the old backup, and the new one went on in the same place. A local `upgrade` leaves the web server on the old release, and the page now says how to move it |
| Version 6 and back to 0.5.0 under TLS; key identifiers, a revoked key and new authorities | As written |
| A site lost beside an arbiter; then a promotion that lost 2,107 records, and the site's return | `meridian lost` listed the lost deposit. The steps for the return lacked the arbiter and `rewind-history` |
| One sequencer dead and one rebooted; a relay that cannot be started; `put-back` after two lost disks | As written. A reboot was imitated by deleting `seal` |
| No snapshot left | It was unclear which number `hashes --at` needs |
| Migration from 0.2.0 on one machine, and `--undo` before and after a start | A migrated venue must take the versions in turn. This one stopped at 5, since its perpetuals had one feed |
| A silent feed beside two that disagree, and no quorum of feeds | As written |

Only the commands and gauges were tried of the pages on a negative fund, an overload and the memory of tags. Those troubles were not brought about.
Not followed at all were systemd and `deploy/roll`, a standby without an arbiter, migration on separate machines, restoring a backup beyond `--verify`, and most rows of the tables of refusals. In the pages on a full disk and on kept output only links had changed.

## The archive

The manual in it linked to the schema, the Java examples and the history's tables, which it lacked. It now has them. Its links to the journal and the tests still lead nowhere.

## The pages on internals

The ten pages of [journal 1520](1520-a-shorter-manual.md) were compared with their earlier text. About 1,200 words went back: reasons for rules, limits that a client or an operator can meet, the files of a replica's directory, and the steps for using the checker in a test.
Tuning constants stayed out. Most figures that went back were checked against the code, but the two about speed were not measured again.

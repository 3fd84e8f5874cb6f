# 770: Two tables of faults for the operator's tools

## The problem

Interrupted commands and edited cluster files each gave several bugs, which were found one at a time.

## Killing a command at every step

| Option | Verdict |
|---|---|
| Kill a process after a random time | It hits few steps, and not the same ones twice |
| Hooks in the commands | They would be test code in the product, and would miss a new step |
| A proxy that counts actions and requests, and cuts the command off after the Nth | Chosen. A new step is counted by itself, and no JVM has to start |

Only the last was built. `CommandFaultsTest` has a row for each command that changes a running venue in several steps, and four faults for each.
`FileCommandFaultsTest` has strace kill `keys` and `restore` at each fsync. `UpgradeFaultsTest` kills `upgrade` at ever later moments, and `MigrationFaultsTest` interrupts `migrate` at each change. `reject-record`, `readdress`, the history's commands and a rollback to version 3 have no row.
A repeat is tried for up to two minutes, since a node can be late on full processors. So the table shows that a command finishes, and not that the first repeat does.

## Changing each key

`ChangedClusterFileTest` starts a stopped venue with one key changed. Either it trades and has its last deposit, or a node exits with 78. It must then work with the old file again. A second test holds the table against the keys that the parser allows.

## What a build runs

Each whole table takes far longer than a build can give it, so a build runs a fixed part. `-Dmeridian.table='.*'` runs all of it.

The first whole runs took 27 and 20 minutes on busy processors. 60 of the 63 cases of commands passed, and 61 of the 62 of the cluster file. The failed ones passed after their mends, as did the later rows for `cluster-version`, `restore` and `upgrade`.

## What they found

[CM10](bugs/CM10-a-renumbered-voter-counted-for-nothing.md) and [CM11](bugs/CM11-a-killed-command-left-its-password-behind.md). The whole runs added [SG3](bugs/SG3-a-repeated-promotion-waited-for-its-own-stream.md), [SG4](bugs/SG4-a-sequencer-took-the-old-sites-checkpoint.md) and [SG6](bugs/SG6-a-replica-without-a-relay-exited-with-1.md).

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
Commands whose steps are files or processes are not in it: `migrate`, `restore`, `keys` and `upgrade` have their own tests of interruption. Nor are those that need a venue in a special state: `cluster-version`, `reject-record`, `readdress` and the history's commands.
A repeat is tried for up to two minutes, since a node can be late on full processors. So the table shows that a command finishes, and not that the first repeat does.

## Changing each key

`ChangedClusterFileTest` starts a stopped venue with one key changed. Either it trades and has its last deposit, or a node exits with 78. It must then work with the old file again. A second test holds the table against the keys that the parser allows.

## What a build runs

Each whole table takes far longer than a build can give it, so a build runs a fixed part. `-Dmeridian.table='.*'` runs all of it.

Neither has yet been run to its end. Still to run are `move` killed at each step, `promote` after its first kills and under the other faults, and the keys from a front end's `name` on, although all the settings have been changed at once.

## What they found

[CM10](bugs/CM10-a-renumbered-voter-counted-for-nothing.md) and [CM11](bugs/CM11-a-killed-command-left-its-password-behind.md).

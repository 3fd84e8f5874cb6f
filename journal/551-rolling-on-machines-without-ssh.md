# 551: Rolling on machines that nobody can reach

## The problem

`upgrade.toml` has 36 replicas, which one machine cannot carry. `bench --machines` refused it, and the machines at hand have no ssh: a command can be started on each, but nothing may be set up there that takes commands.

## The options

| Option | |
|---|---|
| The operator restarts each node from a printed list | Each of some 60 steps waits for the one before, so they cannot have fixed times, and by hand they do not fit in 190 s |
| Each machine drains its nodes whenever it likes | Claims make that safe, but 20 spares and most front ends would go at once. No runbook does that |
| **Every machine works out the same order, and takes its own steps when the nodes before them report the new build** | Chosen. It reads only `/status`. The same class makes the whole roll over ssh, and watches it for a packed run |

The order cannot depend on who leads, so there may be three handovers where `meridian upgrade` has one.

## The runs

| Where | What | Result |
|---|---|---|
| Loopback, through OpenSSH as an ordinary user | 0.3.0, forward, back and forward, at 1,000 a second | Every answer was right, and the worst wait was 704 ms. The third roll outlasted the load |
| 56 machines, packed | `upgrade.toml` | It was called a pass, with a worst wait of 393 ms. But the roll took 268 s, so both switches came after the load had ended |

Such a run is now `NOT SHOWN`. To fit, nodes of one kind in one zone now go together, since a venue must survive the loss of all of them anyway. Front ends for orders go a sixth at a time, because [logins that come too fast delay orders](083-rolling-forty-nodes.md).

The same 56 machines then passed. The roll took 154 s, both switches came at 300,000 a second, and the worst wait was 228 ms.

## Found on the way

Every test runs as root, and the run through ssh did not. Its nodes could not start at all: the system reserved CUBIC for root, and the fallback to Reno caught the wrong exception.

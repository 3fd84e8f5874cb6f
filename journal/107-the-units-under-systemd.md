# 107: The units under systemd

**Problem.** The units had passed `systemd-analyze verify`, and had never been run.

**Method.** Systemd 252 ran as the first process of its own namespaces and root directory, on 8 processors. We installed the
release archive by [deploying.md](../docs/deploying.md), with the 23 nodes of `deploy/cluster.toml` and TLS. Three loopback
addresses stood in for the machines. The only load was orders from the command line.

| We did | And saw |
|---|---|
| Founded by hand, then `enable --now` | 23 nodes ready, and a trade |
| Shut systemd down and booted it, several times | Every node stopped without a timeout, came back by itself, and traded on the old book |
| `kill -9` of the leader, a relay and a gateway at once | Each restarted once. An order sent meanwhile was filled, and the hashes agreed |
| `deploy/roll` to another build: one node of each of the eight roles, the leader last | All 23 orders sent meanwhile were filled |
| Stopped, and restarted, the target | No failed unit, and nothing left in `/dev/shm` |

**What was wrong.**

1. *A wrong configuration restarted for ever*, since it exited with 1 like any other failure. A limit on starts would have ended
   that, but would also give up on a node whose disk is full for a minute or whose address is late. So a wrong file, name or key now
   exits with 78, and only that is final. A host that does not resolve and a port that is taken are still tried again.
2. *`systemctl stop meridian.target` returned with all 23 still running.* It waits only for the target, which by default stops
   before what it wants. The nodes are now ordered after it; the command returned in about a second with none left.
3. *A replica whose directory was outside `/var/lib/meridian` became ready on a disk that it could not write.* It blamed the
   snapshotters' files, and replayed from the start. It now warns at once and names `ReadWritePaths`. Refusing to start would turn
   a disk that has gone read-only into an outage of a node that can do without it.
4. *`-Xmx1g` alone does not start*, because replicas have `-Xms4g`. The page now says to give both. Java exits with 1 on a wrong
   option, so that mistake does still restart every 2 s.

**Seen to work:** `User`, `ExecStart`, `EnvironmentFile` (with and without the file), `Restart`, `RestartSec`,
`RestartPreventExitStatus`, `SuccessExitStatus`, `StateDirectory`, `ProtectSystem`, `PartOf`, `After=meridian.target` and both `WantedBy`.
`NoNewPrivileges`, `ProtectHome` and `PrivateTmp` showed in a node's `/proc` entries, and the nodes shared `/dev/shm` through them.

**Not shown:** `LimitNOFILE`, which that machine's hard limit cut to 20,000; the ordering after `network-online.target` and
`time-sync.target`, since nothing there provided either; `StartLimitIntervalSec`, since restarts 2 s apart hardly reach the default limit;
a roll over `ssh`; and any other version of systemd.

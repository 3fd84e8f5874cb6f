# 151: A tree that reads like the picture, and clients without the server

**Problem.** The top of the repository had 25 folders, with the product, its test tools and its examples side by side. The Java
client depended on `platform`, so a trader's program received the cluster file's parser, the admin port, and libraries for TOML, HTTP and
Prometheus. A release carried the load harness and the reference model.

**Choice for the tree.** The modules are in seven folders, named after the parts of the design, which leaves 13 at the top, `.ci` included.
Java packages and the names of released jars are unchanged. The root POM lists every module itself: a POM for each group would be
seven more files that say nothing. The renames have commits of their own, so that `git log --follow` and rebases see through them.

**Options for the client.** It needs a clock, the duty cycle and sockets. The rejected options were only reasoned about.

| Option | Verdict |
|---|---|
| The client gets sockets of its own | Framing and TLS would exist twice, and the simulation could no longer run the real client on its network |
| All of `platform.net` moves under `protocol/` | It is the smallest change, but gives clients the admin port's listener and the limits on strangers |
| The half that connects moves, and the half that listens extends it | Chosen |

`protocol/transport` has `ClientNetwork`, which connects and polls. The platform's `Network` adds `listen`, so the roles did not change. An accepted
link reports to its port through the small interface `Arrival`, and `ClusterTls` has whatever reads the cluster's keys. Maven's enforcer
fails the client's build if it depends on any other module of ours, directly or not.

**What it costs.** The packages `meridian.platform` and `meridian.platform.net` each lie in two jars, and the halves of the second use each other's
package-private members. That works on a class path, but would not on a module path. The transport still has the few lines that bind a socket
and that take over an accepted one. Its tests need both ends, so they stay in the platform.

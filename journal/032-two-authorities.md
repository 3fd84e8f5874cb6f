# 032: Two certificate authorities, and passwords for the venue

**Problem.** Anybody who reaches a sequencer's port can write to the sequence, and anybody who reaches an admin port can
hand over leadership or override the rejoin guard.

**Options** (reasoned). One authority with roles written into the certificates needs our own checks on every path, and a
forgotten check fails open. With one authority for nodes and one for operators, each port simply trusts the right one: an
operator's key cannot join the cluster, and a node's cannot give orders to its peers' admin ports. A shared admin token
would not say who acted.

**Choice.** Two authorities, P-256, TLS 1.3 through the JDK. Bouncy Castle only makes the keys. Actions on the venue go
through operator sessions and are in the sequence. Actions on a node (drain, transfer, override) must work while there is
no sequence, so they go to that node's log and timeline, under the certificate's name. Reading `/status` and `/metrics`
needs no certificate. Every action needs a custom header, which a web page cannot make a browser send to loopback.

**Not done.** There is no revocation: replace the authority. Any node's key is good for any peer port, so nodes trust each
other's claimed IDs. We have not measured what TLS costs at peak; handshakes run off the duty thread, but records do not.

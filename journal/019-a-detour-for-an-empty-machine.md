# 019: On an empty machine, replicas read another machine's relay until their own has caught up

**Problem.** A relay fills its log in order. With 208 million records retained, a replica that had loaded a snapshot after 6 s
waited 363 s for its relay to get that far (095).

| Option (reasoned; only the chosen was built) | |
|---|---|
| An empty relay starts at the newest snapshot | Replace the machines one by one, and no relay has the history. A replica that falls back on an older snapshot, a snapshotter that resumes its archive, `meridian replay` and `archive_stream` all count on it |
| The same, and it fetches the rest backwards | A log with a hole, a second writer, and new cases for crashes, repair and retention |
| **The replica reads from elsewhere meanwhile** | Relays, their files and retention do not change at all. It also serves a machine with an old disk |

When the record that a replica needs is more than 200,000 beyond what its machine's relays have, `RelayTail` opens a `Detour`: the same
`Feeder` with which relays read each other, on the relays of other machines. A relay's word is a majority's, and each block must be authentic and
continue the last. Attestations still come through the replica's own relay, which passes them on however far behind it is. The first block that
a local relay can supply ends the detour.

It goes by the replica's distance from its relay, and not by the relay's from the head. Otherwise every replica behind an overloaded
relay would start pulling the stream over the network, just when there is least to spare.

**Checked.** `EmptyMachineTest` simulates the whole venue, with all history retained. A wiped machine's gateway and witness come back and, with the other gateways
and a witness dead, answer clients while their relay is still in the history; it ends up with all of it. Without the detour all ten seeds are stuck.
`DetourTest` does the same on real sockets, and loses either remote relay.

We did it once on real processes too, with two loopback addresses as machines, 700,000 records of history and the pace cut to 1 MB/s. The wiped gateway and
witness were ready after 1.5 s, and carried 50,000 orders with another witness dead. Their relay came level after 41 s, and both went back to it.

**Not measured**: the time to go live on separate machines at peak. It should be near the 24 s of short retention (reasoned).

**What it costs.** Each replica on a detour takes its own copy of the stream from a relay that is serving others, and competes for the link with its own relay.
A cluster whose relays are all on one machine has nowhere to go, and waits as before.

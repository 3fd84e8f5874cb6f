# 004: Output waits for the witnesses

**Problem.** Every replica computes its own outputs (003), so one flipped bit in a gateway is a wrong fill at a client. Comparing
hashes afterwards finds the replica, but the byte has gone.

**Choice.** A replica holds its output until a majority of witnesses has reported the same chain value at that number or a later
one. The chain covers all history, so one 16-byte attestation certifies everything before it, and a lost one needs no resend.

**What it costs.** Measured against [a patch](../experiments/uncertified-output) that releases at once. The traffic of `peak.toml`
with 20,000 sessions, 200,000 resting orders and three gateways; 5 s of warm-up and 10 s measured; one otherwise idle machine of
32 virtual cores; one run each, in the order shown. Times are in ms.

| Messages a second | Certified | p50 | p99 | p99.9 | Market data's lag, p50 | Cores of the witnesses |
|---|---|---|---|---|---|---|
| 40,000 | yes | 2.29 | 8.19 | 21.4 | 2.10 | 1.02 |
| 40,000 | no | 2.02 | 5.38 | 8.1 | 1.86 | 0.45 |
| 150,000 | yes | 11.14 | 40.45 | 55.6 | 3.52 | 1.55 |
| 150,000 | no | 10.62 | 28.03 | 32.5 | 3.36 | 1.10 |

So it adds 0.3 to 0.5 ms to the median, and half a core. The tails differ by 3 and 12 ms, which is plausible, since an order waits
for the slower of its gateway and the second-fastest witness. But ten seconds, once, cannot establish that: in the first row, a
single second with a p99 of 21 ms is in the tail. At 150,000 a second, three gateways are too few, and most of the wait is theirs.

The rest is reasoned; we built only this design.

**Attestations go through the relays.** Sent straight to every replica, each would be 36 writes for a witness and a socket read for
every replica, thousands of times a second. A relay takes one per machine, and replicas find it in the shared memory that they
already poll. Putting attestations into the sequence would cost every order a second commit. A relay can lose or delay one, which
only costs time; a damaged one matches nobody.

**A fence needs witnesses that agree with each other.** "Most witnesses differ from me" is also what every healthy replica sees
when two witnesses are each wrong in their own way, and all would drop their clients and their good state at once. So a fence
takes one chain value at one number from a majority. Under load witnesses attest at different numbers, so each also attests every
multiple of 4,096. Without such a majority, output stops and the witnesses replay, which settles it.

**A change of witnesses is certified by the old set.** The list is part of the replica's state, and may be the very thing that is
damaged. A replica that believed its own new list could choose its judges. So the new set counts only once the old one has agreed
with the change. A replica that is replaying and serves nobody skips this, since the witnesses of those days may be gone; it still
needs today's majority before it serves.

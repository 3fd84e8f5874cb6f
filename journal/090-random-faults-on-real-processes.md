# 090: What random faults on real processes found

**Problem.** `./meridian chaos` had only been run on a machine that was overloaded by other work, where a late outcome
could be blamed on anything. We gave each run an idle 8-core machine, so that a failure had to have a cause.

No run lost, repeated or altered anything. Every failure was of time, of reporting, or of the harness.

| Seeds | Seen | Cause | Fix, and its test |
|---|---|---|---|
| A fifth of the first 67 | "Address already in use" | `FreePorts` took the ephemeral range to start at 32,768. There it began at 16,384, so outgoing connections took nodes' ports | It reads the range. `FreePortsTest` |
| 14, 37 | Corrupted and never fenced | With a peer down there is no majority. Both replayed, the wrong one healed, and nobody was told | A replay that changes a node's own hash records a fence, in sequencers and witnesses. `FailoverTest`, `RuleSwitchTest` |
| 4 | 76 outcomes after 2 s | After an outage, clients took the silences for overload and waited up to 3.5 s for a gateway, which then froze | At most 1.4 s, and 0.7 s again after one prompt outcome. `GatewayFaultTest` |
| 37 again | 3,126 outcomes, up to 3.3 s | The corrupted sequencer had replayed and was right. Relays still held its wrong block, and waited for the third member | A node that cuts its stream back hangs up on its readers. `VouchingTest` |
| 111 | The handover did not land | The harness killed the leader while asking it to hand over | The handover claims its victim, as other faults do |
| 111 again | "Still leads" | It had handed over. Its successor was killed and it was elected again, all in 105 ms | The harness compares terms, not names |

**Wrong guesses.** We expected the late outcomes to vanish on idle machines. Two were real. And seed 37 hid its second bug
behind its first: a corrupted node counts as hurt until it is fenced, so the stall had been excused as a time without a quorum.

**Seed 4's options** (reasoned). Dropping the extra patience brings back the login storm of 063. Forgetting it at each login
leaves a client that is in the middle of one when the outage ends. Only a cap keeps the promise for one frozen gateway
whatever came before, so the patience is capped, and forgotten early as well. (065 has since changed how clients move.)

**Our own mistake.** Once we started a second series on two machines before the first had ended, and each deleted the other's
files. 31 runs failed, most within seconds. Those seeds passed when they had a machine to themselves.

[382](382-faults-of-the-first-design.md) has the count of runs.

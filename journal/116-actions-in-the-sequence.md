# 116: Actions on a node, in the sequence

**Problem.** Who drained a gateway, moved the leadership or overrode a sequencer's doubts was only in that node's log. The most
important of these, `override`, is needed exactly when nothing can be sequenced.

**Options** (reasoned).

| Option | Verdict |
|---|---|
| Sequence the action, and let the node obey the sequence | Useless without a quorum, and sequencers and relays run no core |
| The operator's command records it through its session | Whoever uses `curl` leaves no trace, and it needs a working gateway |
| The node that is asked records it, and does not wait | Chosen. The name is the one on the certificate that it checked |

The node saves the record in a file, acts, and deletes the file once the record is committed. It waits half a second for that
file at most: a stuck disk is a good reason to move the leadership away. What is recorded is the request, not whether it worked.

**No rule changed.** The core has always ignored a node's record that it does not know, while its chain covers the bytes. So the
core is untouched, old histories replay as before, and old and new binaries agree during a roll.

**What it leaves.** A crash between the sending and the deletion can record an action twice, with the same `requestedAt`; `NodeActionsTest`
met that once, and `replay --actions` now lists such a pair as one. An action that
is still unsequenced when its node's disk is lost is lost with it. Without keys, the name is only what the caller claims.

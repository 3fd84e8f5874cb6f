# 061: A stale login must not evict a newer one

**Problem.** A login is sequenced and names the epoch that it replaces, so a late *copy* evicts nobody. That leaves a late
*original*. A frozen gateway's kernel goes on accepting connections and buffering their Login Requests. Each client gives up
after 700 ms and logs in elsewhere. The gateway wakes, catches up, reads the old request, looks up the epoch, which is by now
the newer one, and evicts the client. No order is lost or doubled, but cancel-on-disconnect fires for nothing. We found this
by reasoning, before writing the code.

**Options** (reasoned).

| Option | Verdict |
|---|---|
| The client names the epoch | SoupBinTCP has no field for it, and a client does not know which of its abandoned attempts were sequenced |
| Wait for the client's FIN | It usually comes with the request, but a partition can lose it |
| Never retry a lost race | Safe, but a client that reconnects within a millisecond meets a gateway whose core is one login behind, and a stock client takes Login Rejected as final |
| Distrust whatever waited | Chosen |

**Choice.** Three rules, each with a test in `LoginTest`.

- After its thread has been away for 600 ms, a gateway refuses every login in progress, and closes and reopens its listener.
  That makes the kernel reset the connections still in its backlog, which the gateway could not otherwise tell from new ones.
- A lost race is retried only in the first 350 ms, when the winner cannot yet be the same client's next attempt.
- A login that is sequenced after its client has gone is recognised by its token and logged out. Logging out `epoch + 1`
  blindly would end the login of whoever won.

With the first rule removed, or the second loosened, those tests fail.

**What lag does to the answers.** A gateway cannot tell "no such session" or "no such response" from its own lag. So a failed
password is checked again after its half-second penalty, and a resume point is judged only against the connection's own
`LoggedIn`. The price is that a login which asks for the future did end the session's earlier connection, until 066.

**Throttling.** Locking a session after failures would let anybody lock a trader out. Allowing one try a second for each address
and session, as the read-only roles do, still starves an owner who shares an address with the guesser. The gateway instead
delays every attempt from that pair, right or wrong, and lets an address hold 512 delayed connections: about 1,000 guesses a
second at 60 random bits.

**Two clients on one session.** While writing the library we saw that a client which loses its session to another, and comes
back, would be replayed the other's outcome under its own pending client order ID, and believe it. It now notes whose
`LoggedIn` began each stretch of responses, and stops with an error on an outcome from a stretch that was not its own.

**The Python client did not get this fix** until it was seen to print another client's acceptance in place of sending its own
order. Both clients now run `ReconnectScenarios` against a real cluster, through a proxy that loses a chosen packet. A scripted
gateway would have been quicker to start, but would have shared our assumptions. Of the eight scenarios, Java passed all and
Python failed the three in which another client trades.

# 065: Nobody moves unless somewhere else is better

**Problem.** After 063, an overloaded run of 30 s in which no process failed still had 33,589 moves for silence and 30,552 for
`cut_off`. And the patience that 063 gave clients made them leave a gateway that really was frozen too late (082).

Both sides were deciding on evidence about one place only. A timeout cannot be both short enough for a frozen gateway and long
enough for a slow venue.

**The client** (reasoned).

| Option | Verdict |
|---|---|
| More patience after several silences | What we had. Every client still moves twice first, and is then slow to leave a real fault |
| Sessions on one thread share what they hear | Would cure our load generator, and no trader with one session |
| Keep the connection, and ask another gateway first | Chosen |

The question is a heartbeat before any Login Request. It costs a connection, but no record, no replay, no resend and no
cancel-on-disconnect, and that connection is then used for the login. 062 turned probing down because every election would set
it off; here only silence does, and a gateway is not silent in an election.

**The gateway.** It now reports one of three conditions. It is *prompt* if for half a second it has worked, and a sampled
request has never waited 350 ms. Three old rules each fired under mere overload:

1. No outcome for 400 ms counted as being cut off, though the sequencer had taken everything. That is now only *slow*.
2. Any working peer was a reason to send clients away, however slow. Now the prompt must outnumber the slow, or a second must
   have passed. A gateway that is far behind sheds clients only if most are ahead *and* prompt.
3. Peers too busy to report counted as out of reach. Their silence now counts only with the leader's.

**The price.** If a gateway fails while all the others are slow, its clients leave after 1.4 s instead of 0.7 s.

**Hot sessions** starved for three reasons. A window of 1,024 cannot carry 7,000 requests a second once a round trip takes
150 ms; it is now 4,096. Equal shares of the pool left a market maker a handful whenever thousands of small sessions were
behind; it now gets at least its proportion of recent traffic. And responses queued within one long cycle counted as unread,
which put the session onto replays of 1,024 a round trip; now only what the socket has refused counts.

**Evidence.** `OverloadTest`, in simulated time. With the old code, clients move when every gateway's cycle takes 450 or
900 ms, when all lag unequally, and in an outage, and a session at 7,000 a second does not recover in time from a 600 ms
election. With the new, none of that happens.

**Wrong guesses**, both caught by that test. A gateway waking from a freeze told scouts that it was prompt, from what it knew
before: 17 of 40 clients moved for nothing. And a scout could be sent to the very gateway that was silent.

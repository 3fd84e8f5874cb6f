# 118: A wiped relay could live off its neighbour, and nobody knew

**Problem.** Chaos seed 107, run with a retention of 20,000 messages, failed on `dd5c784`: about a thousand outcomes were late. Nothing was wrong or lost. Relay-2 had been wiped
and was ready again. Then relay-1 was frozen for 2.0 s and later cut off for 2.3, and each time the whole venue waited.

**Cause.** Every node cuts its segments at other numbers, so retention leaves each a different oldest one. Relay-2 began at 17,419, which relay-1 had. Two sequencers began at
17,465 and 17,507, and sent nothing. A `Source` subscribed again only if the server had the number that it owed, or once the reader was 200,000 records further on. That is under a second
at peak, a minute in this run, and far longer in a quiet venue. Until then the relay had no majority, and took every block from its neighbour.

**Fix.** A `Source` also subscribes again when the server has dropped the number that it owes, and the reader has reached what the server still has.
`RelayFaultTest` has the case, which failed first.

**Why nothing found it.** The audit and the usual chaos runs never drop history. The simulation does, but it takes a second fault, of the other relay, to show this (reasoned).

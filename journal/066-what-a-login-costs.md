# 066: What a login costs, and what it may break

**Problem.** A dead gateway's sessions all log in at once; 7,500 of them waited up to 959 ms on a busy machine (062). We
expected to find the cost in the password hash, the hand-offs between threads, or the replay.

**Measured**, on 064's scratch venue once warm: 128 sessions logging in again as fast as they could, three windows of 0.8 s,
load average 37. That was 13,000 to 16,000 logins a second.

| Thread | µs a login | Of that, outside the kernel |
|---|---|---|
| The gateway's desk | 36 to 39 | 8 to 10 |
| Its replica, with idle polling | 18 to 22 | |
| The client | 55 to 72 | 9 to 10 |

So 10,000 logins cost each of five survivors about 75 ms of its desk, three quarters of it in the kernel's accept and close.
Nothing that we could trim would show, and we trimmed nothing. What we did is rehearse logins in the warm-up, since a cold desk
is ten times slower and this path is otherwise almost never run. The rest of the 959 ms is not explained.

**A login that cannot resume** used to end the session's working connection, and so cancel its orders. A gateway cannot tell
the future from its own lag without sequencing something, and a wrong `in_the_future` is final. But a login names the epoch that
it replaces, so if the core shows the session logged *out*, sequencing it can evict nobody. That case stays as it was. If the
session is logged in, the gateway waits up to 350 ms for the response to appear and then says only `try_again`. `gone` is
true however far behind a gateway is, so history is asked first; but only for 100 ms, or a slow archive would keep everybody out.

**A wrong "wrong password".** A gateway more than the half-second penalty behind refused a newly opened session for good.
It now says `try_again` while any other gateway is known to be 350 ms ahead. For as long as it lags, it still accepts a password
that has just been changed.

**Strangers.** A connection is closed if 8,192 newer ones arrive before it has logged in. Refusing the newest would have let
idle sockets lock everybody out.

**Two cursors.** `ResponseCursor` and the feeds' `OutputCursor` follow one rule: take the next number from whoever offers it.
We left them apart. That rule is three lines. The rest differs, because one reads the core on its own thread and can seek,
and the other is on the far side of a channel and decides when a login is accepted.

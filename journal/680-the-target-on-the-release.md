# 680: The target on release 0.4.0

## The questions, each written before its runs

1. [Journal 580](580-the-target-again.md) left the target failing on late feeds and on orders refused long after the cut. With a faster deciding thread and clients that pass over a lost zone, what is left? 120,000 sessions at 600,000 a second do not fit on one machine.
   The machines differ in speed, so each is probed first, and the slowest get the roles that nobody waits for.
2. On the release's code, does the target keep its promises, now that a front end copies a deep book in one answer? Three runs, and one with TLS, which no run on separate machines has had. And where does the ramp saturate?

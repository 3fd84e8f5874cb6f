# 035: Compact object headers, and passwords that were wrong

**Problem.** One run at peak had 13,868 sessions of 60,000. Every session from one ID on was told that its password was wrong. No replica was
fenced, and the checker agreed with every response.

**Finding it.** All replicas agreed, so the sequence itself held the wrong credentials. The edge was sharp, and came after about as many calls
as it takes the optimising compiler to step in. We suspected the core's new unchecked accesses, which were an hour old, and read them to no
purpose. The real change was a flag, `-XX:+UseCompactObjectHeaders`, given to the benchmark's own JVM to speed up the checker.

| Opening a market of 60,000 sessions, on Java 25.0.3 | Trials | Wrong credentials |
|---|---|---|
| Real cluster, with the flag | 17 | 1 |
| The client library alone, on a stand-in for the network, with the flag | 72 | 2 |
| The same, without | 150 | 0 |

So it needs no cluster, and happens between deriving a password and encoding the request. In one trial it began at one session and ended
6,729 later, as a compilation and its replacement would. We did not find the instruction, nor whether the fault is the JVM's or lies in unchecked
access to arrays whose elements start at byte 12.

**Choice.** No JVM of ours uses the flag, and [deploying.md](../docs/deploying.md) warns against it. Two failures in 72 against none in 150 is
likely rather than certain; every case seen in a benchmark was also in a build that had it.

**Found later.** [JDK-8380060](https://github.com/openjdk/jdk/pull/30775) fits. With that flag, the optimising compiler can zero the first
four bytes of a copied array, and `String.getBytes` on a string that was just built is [a reported way](https://github.com/corretto/corretto-25/issues/73)
to meet it. `Credential.of` calls that on the password. We have not checked that our wrong credentials are those of a password so zeroed.

**Shown later.** They are, and the place is `Passwords.of`: see [K6](bugs/K6-compact-headers-zeroed-passwords.md).

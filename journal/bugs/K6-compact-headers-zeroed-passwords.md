# K6: With compact object headers, the benchmark sequenced wrong credentials, and the cause had only been guessed

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed
On Java 25.0.3 with `-XX:+UseCompactObjectHeaders`, about one run in thirty had thousands of sessions whose password was refused ([035](../035-compact-headers.md)). No node turned the option off, and a later JDK has it on by default.

## Cause
It is the JDK's, [JDK-8380060](https://bugs.openjdk.org/browse/JDK-8380060), and no unchecked access of ours is involved. With that option the optimising compiler can zero the first four bytes
when it copies part of an array that was just cloned. The benchmark's `Passwords.of` does so when it takes a substring of freshly encoded Base64. Journal 035 suspected `Credential.of`.

[experiments/compact-headers](../../experiments/compact-headers) opens the market of `peak.toml` on a stand-in for the network:

| | Trials | With wrong credentials | Wrong credentials | That are of the password with its first four characters zeroed |
|---|---|---|---|---|
| With the option | 121 | 6 | 108,607 | 108,607 |
| Without | 121 | 0 | 0 | |

The same line, in a program with nothing of ours, gives `\0\0\0\0BAUGBw` for `AQIDBAUGBw` once it is compiled, and only with the option. Why our own method is compiled that way in only some runs was not found.

## Fix
`jvm/common.options` turns the option off for every JVM that the launcher or a command starts. deploying.md tells clients to do the same.

## Test
`LauncherTest.noJvmOfOursHasCompactObjectHeaders`, which fails without that line. There is no reproduction beyond the experiment.

## Cost
None today. On a JDK that has them by default, objects keep their larger headers.

# 941: Starting a KeyUpdate

**Problem.** RFC 8446, section 5.5, advises new keys within 2^24.5 full records of AES-GCM, which is about 390 GB. BoringSSL answers a KeyUpdate, but starts none unless it is asked to. A link that carries 30 MB a second gets there in under four hours.

| Option | Verdict |
|---|---|
| Call `SSL_key_update` | Failed. netty-tcnative 2.0.85 has no method for it. The function is in the library, but as a local symbol (`nm` shows `t`), so no other binding can reach it |
| Use the JDK's engine, which updates its keys by itself | That is the slower engine which [220](220-tls-on-plain-sockets.md) replaced, and it would slow every order |
| Close a link at the limit | Reasoned: a feed's subscriber would be cut off every few hours, and the sequencers' links would cost an election each time, as retiring an authority does |
| Write the record ourselves, from the key log | Reasoned: it means a record layer of our own |

**Nothing was changed.** At the RFC's limit, the chance of telling the records from random bytes is about 2^-57, and it grows with the square of the amount. After a year at 30 MB a second on one connection it is about 2^-35. That harms users less than any of the remedies, so it is [a stated limit](../docs/security.md#limits-on-connections).
Once tcnative has the method, `TlsRecords.encrypt` should count its bytes and call it.

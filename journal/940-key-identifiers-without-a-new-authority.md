# 940: Key identifiers without a new authority

**Problem.** Strict clients refuse a certificate that lacks its authority's key identifier, and an authority that lacks its own ([PC8](bugs/PC8-strict-clients-refused-the-certificates.md)). New keys are easily mended. A venue that trades already has an authority, and each of its clients has a copy.

| Option | Verdict |
|---|---|
| Replace the authorities, as the runbook describes | Reasoned: three steps on every machine, one election, and every client must restart with a new file in time |
| Add the identifier only to the nodes' certificates | Not enough: `openssl s_client -x509_strict` says "Missing Subject Key Identifier" of the old authority |
| **Sign the authority again with its own key, name and dates, and renew the other keys** | Chosen. It is one `meridian keys`, and only a strict client needs the new file |

Both OpenSSL and the JDK find an issuer by its name, and compare identifiers only if both certificates have one. So each form of the authority vouches for each form of a node's certificate. `OrdinaryCertificatesTest` tries all four pairs with both.

On 13 nodes of the build before this change, with `up --tls --traders`, the command took 1.9 s and made 14 keys. Twelve seconds later all nodes were ready, the term was the same, and as many sessions were logged in. A strict client took the new file, and an ordinary one still took the old.

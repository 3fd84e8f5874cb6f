# 840: Every first reproduction, run again

The outside tests of 0.4.0 left 83 scripts, each of which showed one bug on real processes. They had never been run together since the fixes, so a later fix could have undone an earlier one unseen.

All of them ran once on 2c64489b, four at a time on 16 busy processors, in 23 minutes. **78 found their bug gone, one found it present, and four could not set their scene.**

| Bug | Result | Why | What a copy of the script did instead | The copy's result |
|---|---|---|---|---|
| [BK10](bugs/BK10-a-second-loss-refused-the-way-back.md) | **Present** | It logs in with a blank timeline after a second loss, which is the part that is still open | It kept its timeline's name, as the manual now says. That is an easier case | It was let in |
| [AC2](bugs/AC2-passwords-went-to-a-revoked-key.md) | No scene | It waits for the status of the revoked node, which commands no longer believe ([OP4](bugs/OP4-an-admin-port-with-a-revoked-key-was-believed.md)) | It waited for all the other nodes | No password was sent |
| [CO3](bugs/CO3-fills-used-up-the-room-for-withdrawals.md) | No scene | It fills the venue by opening session 999999, which now gets `VenueFull` ([KR4](bugs/KR4-one-high-session-id-filled-the-venue.md)) | It filled 93.2% of the room with session 400000 and account IDs in steps of 20,000 | The footprint stopped at 93.8%, and the withdrawal was made |
| [CO4](bugs/CO4-moves-used-up-the-room-for-withdrawals.md) | No scene | The same | The same, to 93.1% | The footprint stopped at 93.7%, and the withdrawal was made |
| [SQ2](bugs/SQ2-relays-kept-the-old-voters.md) | No scene | It checks that the Raft index has gone back, but a put-back now raises it ([SQ4](bugs/SQ4-an-old-disk-won-after-a-put-back.md)). It went from 4,385 to 10,000,020,099 | It left that check out | The order was answered in 0.1 s |

The four copies for missing scenes keep their scripts' triggers and verdicts. Each ran once, and none was run against 0.4.0. SQ2's shows that the operator's steps now work, but only `VotersTest` gives a relay a lower index.

The scripts of later finds were not among the 83. Those of [OP3](bugs/OP3-an-upgrade-stopped-the-backup.md), [OP5](bugs/OP5-a-lost-finalisation-halted-the-promoted-site.md) and [TC4](bugs/TC4-recovery-went-on-across-lost-history.md), which their fixes stop early, were not kept, so they were not run again.

# 850: Leads that were left at 0.5.0

The last outside tests saw each of these once, or only read it in the code. None was repeated, so none counts as a bug yet.

| Lead | Evidence |
|---|---|
| An insurance fund that was drained on purpose ended at -595 atoms, by the checker's count | One run under TLS, with seed 905. The checker has not been ruled out |
| Orders waited 21.9 s with a front end paused, and 3.6 s with one partly cut off | One run on full processors, which resembles [X21](bugs/X21-stalls-of-25-seconds.md) |
| ccxt's cache for `watchPositions` held one position twice after a promotion | One run of four. ccxt seems to store a flat position under both sides |
| A promotion that succeeded warned that a sequencer heard a leader, although the old site was dead | One run, with no harm seen |
| `backup --continuous` exits if the store gives broken answers as it starts. One bad read of the manifest may end it later too | Two exits against a faulty store. The systemd unit starts it again |
| `rewind-history` leaves the time of its progress as it was, until the next batch | Read |
| One FIX message that is stamped ahead may have fresh resends rejected as stale | Read, in `EngineClock` |
| While eight messages wait, a drop copy session drops the answer to a question about its lag | Read, in `DropCopySession` |
| 100,000 `auth` messages of one key may displace other keys' protection against replays | Read, in `Keyring`. It would widen [X32](bugs/X32-an-auth-can-be-replayed.md) |

# X24: A poisoned record could not be rejected if most witnesses died before they threw

Status: partly fixed. It still cannot if their machines have rebooted too.

Found by: the work that [journal 227](../227-a-way-past-a-poisoned-record.md) describes.

## How it showed

`reject-record` was refused. `upgrade` also waited on a halted cluster without saying why.

## Cause

A witness must show that it has never attested the record, and it wrote that down only at its first throw.

## Fix

Each replica keeps in shared memory how far its last 64 processes have got (`RecentLives`), before it attests. It votes if all those that the sequence names are there, and stayed before the record. `upgrade` refuses at once, and names the runbook.

A reboot takes that memory. A witness that attested just before the power failed then has the same disk as one that did not, unless every attestation waits for an fsync, and so every order.
Trusting that the same build would always have thrown was weighed. But a core that is loaded from a snapshot can throw where a running one did not, and a confirmed order would then be undone.
So was a promise on disk, renewed in the background, to attest nothing stamped after some time. It would clear only records that came seconds after the witness died, and a slow disk would then stop attestations. Neither was built.

## Test

`PoisonedRecordTest.aRecordCanBeRejectedAlthoughMostWitnessesDiedBeforeTheyReachedIt`, which was expected to fail, and `RecentLivesTest`. There, `theyAreKnownAfterAReboot` is expected to fail.

## Cost

One store to memory in each cycle of a replica, and a page of `/dev/shm`.

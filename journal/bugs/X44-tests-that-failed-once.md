# X44: Some tests have failed once on a starved machine

Status: open.

Found by: the work that [journal 681](../681-a-build-beside-other-work.md) describes.

## How it showed

`DurabilityTest` and `FixOrdersTest` failed as a machine ran out of memory. At load averages over 130, so did `KeyChangeTest`, `ActionCopiesTest`, `OrderEntryTest`, `MemberChangeTest` and `FailoverTest`, which are X45 and X46. [A simulated seed](../324-a-seed-that-failed-once.md) failed once too, which is X47.

## Cause

Starvation is suspected, and has not been shown.

## Fix

There is none yet for those.

All seven classes passed once more beside a load average of 70 to 200.

A hang of `FixSampleTest` did have a known cause. A thread dump showed the stock engine's MINA 2.1.4 spinning in `SslHandler.handshake` while the test was stopping it. Its first handshake had ended by then, so the engine whose Logon is refused no longer connects again.

At load averages over 200, a node of `DurabilityTest` once never became ready, and an order of `ReleaseUpgradeTest` once got `DeadlinePassed`. Both passed afterwards with no fix.

Three more checks each failed once beside other work, and passed afterwards with no fix. The outsider reported `rejected-in-calm`, an order waited 3.1 s on a full link, and no outcome came for 8 s after a relay was cut off.

[Journal 1340](../1340-tests-that-failed-by-chance.md) and [journal 1481](../1481-more-tests-that-failed-by-chance.md) trace and mend later failures of this kind.

[Journal 1591](../1591-tests-on-withheld-processors.md) repeats such failures of the sequencers' tests by withholding processors, and finds their one cause. Two of the three can still fail by it. The tests of whole venues have not been searched in that way.

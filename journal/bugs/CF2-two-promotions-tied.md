# CF2: Two promotions tied, and the earlier undid the later

Status: fixed.

Found by: a test of the changes to two sites, on real processes.

## How it showed

Two sites alone lost their link, and east was promoted and traded. East then dropped off the network, and west was promoted and traded. When the network was mended, no sequencer halted. West's relay went over to east's history, west's confirmed orders were gone, and `status` showed two leaders and every node ready.

## Cause

Histories were ranked by their number of promotions alone.

## Fix

Of two histories with as many, that whose last promotion began later supersedes the other. Sequencers and relays all go by `Timelines.supersedes`. Both sides compare the same two times, so a wrong clock can choose the wrong winner, but never two.

Terms still tie, so front ends do not halt on hearing the other leader. Until the earlier site's sequencers have greeted the later's, a front end may give its batches to the wrong leader. What the earlier site confirmed after its promotion is lost, as after any promotion, and `meridian lost` should list it.

## Test

`ForksTest.ofTwoSitesThatWereEachPromotedTheEarlierGivesWay` and `TiedPromotionsTest`. The scene above passed once on real processes, but no test plays it.

## Cost

None.

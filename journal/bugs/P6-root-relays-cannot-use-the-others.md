# P6: When the root relays lost their links to the sequencers, all output stopped

Status: fixed.

Found by: the outsider, at c2afe8e.

## How it showed
The example cluster's four roots were on two machines. With those parted from the sequencers for 8 s, outcomes waited 8.4 s, although the third machine's relays had the stream.

## Cause
The roots were the first four in the file, and a relay's only standbys were its parent and the roots.

## Fix
The roots are taken from each machine in turn. A relay that has had no block for 800 ms also listens to all the other relays, and goes on doing so while one of them feeds it.
A child that has just stopped asking the sequencers goes back to them after 250 ms without a block, since the roots may have been living off it.

## Test
`RelayTreeTest` and `RelayFaultTest.rootsThatReachNoSequencerAreFedByAChildThatDoes`, which both failed before. The reproduction says "gone", with a worst wait of 356 ms during the cut.
An earlier run of it, beside the simulation on the same processors, had 216 late outcomes, 148 of them before any fault and 42 during the cut. Both runs had their processors fully busy. The late run is D23.

## Cost
While nothing is sequenced, every relay has a link to every other. While only children reach the sequencers, the stream pauses for about a quarter of a second in every second and a half.

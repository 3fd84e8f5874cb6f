# P2, D13: A leader that no front end reached kept the lead, while one badly connected front end could move it for ever

Status: fixed.

Found by: the outsider, at c2afe8e.

## How it showed

With the leader parted from the front ends, nobody could trade until the network was mended. Parted from the replicas, it kept the lead and nobody was liquidated. And a front end that reached only one sequencer caused an election every second.

## Cause

A follower asked for the lead when over half of all its own submitters heard no leader. Desks are a minority of those, and one of one outweighed all the leader's.

## Fix

Submitters answer each status with their node's roles. A follower asks when most of any one role are stranded. The leader hands over only if that follower ranks higher: by whether both desks and risk reach it, then by desks, then by everybody.

## Test

Two cases in `FailoverTest`, both of which failed before. The reproduction of D13 says that the bug is gone. That of P2 ran twice. While builds and the simulation shared its processors, trading went on but 50 requests waited up to 2.2 s, against 46,980 before. Without them the lead moved after 0.7 s and the worst wait was 0.8 s. With the leader parted from the replicas it was 1.0 s, and every promise held. The late run is D23.

## Cost

Protocol: four bytes from each submitter to each sequencer every 100 ms. A handover for this reason comes 100 ms later than it did.

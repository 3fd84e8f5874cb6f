# RC3: Two old disks and late relays lost an order with no operator

Status: fixed.

Found by: the outside test of the whole cluster under faults.

## How it showed

All nodes were killed, two sequencers came back on earlier copies, and the relays started 20 s later. The venue opened without an acknowledged order that both relays held.

## Cause

`RelayCheck` took a relay that refused the connection, or was silent for 3 s, for one that had nothing more.

## Fix

A start with no leader waits until a member with the best log has heard every relay of its site, unless members that have forgotten nothing meet every majority. The status names the silent relays. See [700](../700-an-old-history-never-wins.md).

## Test

`SilentRelayTest`, and `recovery.pml` with `-DSILENT_AT_START`. On real processes the venue waited for `put-back`.
The tests' `Cluster` listed a relay that most tests never start. It now runs that relay empty while members wait for it, and names it as lost in an override.

## Cost

After most sequencers have rebooted, one dead relay keeps the venue closed until an operator acts.

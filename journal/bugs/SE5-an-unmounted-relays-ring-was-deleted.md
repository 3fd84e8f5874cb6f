# SE5: A relay deleted the ring of a killed neighbour whose volume was unmounted

Status: fixed.

Found by: a reading of the mends of the relays.

## How it showed

The ring went, and with it any blocks that the killed relay had passed on but not written.

## Cause

A directory whose volume is away looks like one that has been deleted.

## Fix

The ring's lock names the directory's device. The ring is deleted only if what is left of that path is still on that device.

## Test

`RelayRestartTest.butNotWhileItsVolumeIsUnmounted`, which names another device and mounts nothing.

## Cost

If the volume never returns, its ring stays in `/dev/shm` until a reboot.

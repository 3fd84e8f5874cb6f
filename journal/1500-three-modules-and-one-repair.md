# 1500: Three modules, one repair and the long files

## The operator's module

`apps/operator` held the node, the command line and the tests of whole venues. It is now `apps/node`, `apps/cli` and `testing/system`.

The Java packages kept their names, because each release starts and recognises the other's processes by the class `meridian.operator.Main`. So the packages `local`, `upgrade` and `venue` have classes in both modules. `apps/node` has exactly those that a running node needs, and the command `meridian node` itself stays with the other commands.

## The twin repairs

The log and its archive each had a scrub, a repair and a rebuild. `Rebuild`, `Repair` and `Scrub` now hold what they shared: the check of every block and of the last digest, the turns between the server's thread and the disk, and the pacing. The log's copy is now judged by the bytes that were written, as the archive's was.

A review had expected the merge to save 350 lines. It saved none, because the twins differ for reasons that still hold:

| | The log | The archive |
|---|---|---|
| Fetching | Subscribes, since readers may be waiting | Asks for a frame at a time, within the scrub's budget, and peers answer from their archives too |
| Scrubbing | A block at a time, since orders wait for that disk | A file at a time, so that none stays open in a directory that the operator may move |
| The old file | Is replaced under the log's lock | Is kept aside |

One way of fetching for both was only reasoned about. It would have slowed the repair that readers wait for, or changed a message between releases.

## Long files

`ReportStream` had 629 lines and four jobs. It now gets the Logon sequenced. `SessionQueue`, `OutboundNumbers` and `Redelivery` have the other three.

The other files of over 450 lines were left. `Routes`, `OperatorRequests`, `ExchangeView` and `Order` are each one list of like things. `OrderEntry`, `ReplicaPair` and `FramedLink` each have one job. A desk's `Connection` also answers scouts, but a second object would cost each visit of 60,000 sockets another fetch from memory (reasoned).

A search for repeated runs of six lines in the product's new source found only declarations, constructors and options. One checksum of four lines was written twice, and is now `LeadingChecksum`.

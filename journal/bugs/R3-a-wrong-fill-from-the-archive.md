# R3: A bit that flipped in a snapshotter's memory reached a client as a wrong fill

Status: partly fixed. [Journal 802](../802-answers-that-depend-on-what-the-venue-cannot-see.md) says what a whole fix would cost.

Found by: a model's review of replicas and delivery, at c2afe8e.

## How it showed
A fill of 700 came back as 4,796 when the trader resumed, and nothing raised an alarm.

## Cause
Output waited for up to ten minutes in the archive's batch with no checksum, and the page's was then made over the damage. Three more places had the same hole:
the archive's questions and answers on the network, frames that wait in a front end for the other replica, and the newest messages that the feeds and clearing front ends keep.

## Fix
- A batch keeps a total of its messages' sums, with their streams and numbers. `ChunkWriter` sums each page again after making its CRC. If the totals differ, nothing is published and the replica is fenced.
- An answer's checksum is made from the verified page, and covers the stream and number asked for. A question has its own. A frame that fails closes the link, and the read is asked again.
- A waiting frame is verified again when it is taken.
- `MessageRun` keeps a CRC of each message, which is checked before it is sent. A damaged run is emptied, so a replica replays it.

A review found that a feeds front end still passed on damage to the books that it keeps. Conflated levels lie there for as long as anybody follows them, and a snapshot for half a minute or more.
- A conflated book keeps a total over its levels, which is checked at each publication, and a CRC of its state and of what it last published.
- A snapshot has a CRC for each part that is sent. Either kind of damage closes the subscriber's connection with `try_again`, and the book is copied again.
- A copy that is under way sums its levels and the feed that it keeps meanwhile. If it is damaged it starts again, and nobody is disconnected.

The last place without a checksum was a link's own queue, where a slow client can keep bytes for seconds. Each batch now has a CRC, made as its packets are copied in (`BatchSeal`) and checked before every attempt
to write it, or under TLS before it is encrypted. Damage closes the connection, with nothing sent after it, and the client resumes. The library's requests get the same cover.

## Beyond the socket
Output now has a checksum from the core to the socket. What the kernel has taken, no check of ours can reach: only the client can find damage there, so it takes a checksum in the client's protocol.
FIX has one, and with keys every protocol has TLS's. SoupBinTCP has no field for one, and a stock client acts on each packet as it comes, so without TLS nothing that the venue sends can protect it.
Our own library is now protected without TLS too, in both directions: it and the front end follow their packets with a [sum](../../docs/protocol.md#sums) in a debug packet, and hand on nothing before its sum has come (`PacketSums`).
Damage closes the connection, and the client resumes. Any client may do the same.

A test of that fix found that a snapshot part or a query's answer had one sum for all of it, so that on a link of 64 kB a second the library took the front end for silent, and never got its answer. Each kilobyte now has a sum.
And a bit that flipped in the first sum, which announces the others, ended the session with `protocol_error`. What is within four bits of an announcement now closes the connection as damage.
Worse damage there is not recognised, and leaves the first span unchecked. Insisting on an announcement would shut out stock clients and the earlier front ends.

A review found that this page said "fixed", although the promise names the wire too, and that the documents made TCP's checksum sound like cover. They now state the limit. A node without keys listens beyond loopback only with `--insecure`.
The review found no way past `BatchSeal`. Damage that it finds is logged, but raises no event and no alert.

## Test
`ArchiveFaultTest` (three cases), `ReplicaPairTest.aFrameThatIsDamagedWhileItWaitsIsNotPassedOn` and `MarketDataTest.messagesThatAreDamagedInTheFrontEndsMemoryAreFetchedAgain`. All failed before. The reproduction says "gone".
`MarketDataTest` has three more tests, for a conflated book, a snapshot and a copy. All six of their cases gave a subscriber a wrong book before.
`NettyNetworkTest` damages a packet before it is flushed, and one that waits behind a full socket. Both reached the client before, on both transports, and so did `TlsLinkTest`'s.
`PacketSumsTest` flips each bit of three packets and their sums, in each direction. It failed before. Its first form left out the announcement, and the case for packets that are sent together failed before that was mended.

## Cost
A snapshotter's core sums each message, and its background does once more. A feeds or clearing front end makes a CRC of each message when it keeps it, and once in each cycle that sends it. None of this was timed. The archive's wire has changed.
Each publication of a conflated book reads all its levels, at most ten times a second, and each snapshot is read twice more.
Every byte for a client is summed twice more, and a batch once again for each write that takes only a part of it.
Without TLS, each write between the library and a front end is 15 bytes longer, or more if it is over 1 kB, and is summed once more at each end. A front end of an earlier build counts the library's sums as waste.

## Across a network
The last hole was that integrity was optional: under `--insecure` a client on another machine could do without both TLS and sums, as `trade.py` did. Now each end of a SoupBinTCP connection beyond
loopback insists on one of them. A front end answers any other first packet with `protocol_error`, and a client closes the connection. That also ends the guess about a damaged announcement on such links.
`trade.py` has gained TLS and sums.

`NettyNetworkTest.norIsOneThatIsDamagedBeyondTheSocket` was expected to fail, and now passes with its two ends on different machines. Two tests beside it cover each end's refusal, and
`PythonWireTest.aFillThatIsDamagedOnTheWayIsAskedForAgain` covers `trade.py`.

What remains is a limit: a stock client on plain loopback, or behind a proxy that ends TLS, trusts that last hop.
On real processes, a proxy on loopback flipped one bit of a quantity in two responses, and a stock client took both. Such a client acts on each packet as it comes and ignores sums, so the only remedy would be to shut it out. `NettyNetworkTest.aStockClientOnLoopbackGetsNoPacketWithoutASum` is expected to fail.

## An attempt to insist on loopback

[One changed line](../../experiments/sums-on-loopback) made front ends demand sums or TLS from their own machine too. The test above then passed, on both transports. These failed:

- Nassau, the stock SoupBinTCP client of `OrderEntryTest`, was refused at its login.
- So was `trade.py` as it is released, in both its tests, since it sends sums only beyond loopback.
- Two reproductions of other bugs were tried, and neither could set its scene. None of the outside reproductions' clients sends sums.

It was not kept, because those users would gain nothing. A stock client has neither sums nor TLS, so it could come back only through a proxy on its own machine. The hop from that proxy is plain loopback again, with the same exposure, and the venue cannot see it.
That hop is a copy in one machine's memory, so it is as safe as the client's own buffers, which no checksum of the venue's can cover either.

# 136: A payload could make a torn tail look like lost data

**Problem.** A bad entry that reaches a sector of zeros is torn, unless its length is what was damaged. To tell, `journal/014`
searched the entry for another intact one. But traders write most of those bytes, and six of them make an intact entry: a length
of 1, a tag and a checksum. They fit in a price. After a power cut that tore two tails of three, both members declared a loss,
and the venue waited for an operator.

**Options** (only the last was built).

| Option | Why not |
|---|---|
| Demand the right term and index of the entry that is found | A trader can guess both, and try hundreds in one entry |
| Escape or encrypt payloads, or key the checksum | A pass over every byte on the order path, or a format that Ratis cannot read |
| Drop the search, and rely on the mark | A damaged length in the last 250 ms would pass for a tear, with good entries behind it |
| **Compare the entry's two lengths** | Chosen |

Every entry says twice where it ends: once in the length before it, and again in the length of its Protobuf body, which follows
the term and the index. Both lie in the first 29 bytes, ahead of anything that a trader wrote.

- **A tear is never called damage.** Whatever precedes a torn entry's first missing sector is as Ratis wrote it. If that includes
  both lengths they agree, and if it does not we do not ask. The body is read only for its checksum and for sectors of zeros,
  and a payload's zeros can only argue for a tear.
- **A damaged length is still damage,** since it disagrees with the other. That now holds for the last entry too, which the
  search could not vouch for, having nothing behind it to find.

The search was also quadratic in a hostile entry's size, and this is not.

**Checked.** `SegmentScanTest` tears a segment in 20,000 ways whose payloads hold real entries, flips every bit, and puts 16 random bytes at every
position. All three failed before. So did `DamagedLogTest` with the six bytes on real members. Its torn entry used to be a length
and filler, which Ratis could not have written and which now counts as damage, so it is made with Ratis's own types. No real power was cut.

**A payload could also make a torn entry look intact.** CRC-32C is linear, so a sector can be written whose loss leaves the checksum
as it was. `SegmentScanTest` does it with eight repeated bytes, and the scan took the torn entry for a whole one. If that member then led, it
would have passed on other bytes than were logged, under the same term and index. Zeros across an input's header would have stopped every
sequencer that applied them, or had a payload read as a header. That much is reasoned.

A second CRC can be defeated in the same way, and a cryptographic digest is slow. But a lost sector only turns ones to zeros. So each entry's
header now counts the zero bits of its batches (a Berger code): a loss can only raise the true count and lower the recorded one. The leader
pays one population count for eight bytes, which we have not measured at peak. The scan counts again only in an entry that has a whole sector of zeros.

**What a payload can still do** (reasoned). It may have 512 zeros. After a power cut, real damage in that same entry then looks like a tear,
and only the mark catches it. This is the limit of `journal/018`: the last 250 ms, on a majority of disks.

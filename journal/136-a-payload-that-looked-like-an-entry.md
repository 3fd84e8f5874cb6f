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

**What a payload can still do** (reasoned). Both need a power cut as well.

- A payload may have 512 zeros. Real damage in that same entry then looks like a tear, and only the mark catches it. This is the limit of
  `journal/018`: the last 250 ms, on a majority of disks.
- CRC-32C is linear, so a payload can be made whose checksum survives the zeroing of one of its sectors. If exactly such sectors are
  lost, and the entry's later ones land, Ratis reads the entry as intact. It was not acknowledged by that member, but the member would
  apply or pass on other bytes than its leader logged. A digest of our own in each entry would close this, for a pass over every byte.

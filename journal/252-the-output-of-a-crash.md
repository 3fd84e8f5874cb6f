# 252: The output of a crash

## The problem

While the venue executed only 106,000 requests a second of `twice-the-peak.toml`, the thread that writes FIX was already a fifth busy. So we measured what output costs before the core was fast enough to make it.
[output-costs](../experiments/output-costs) plays 600,000 requests of that traffic. A request makes 514 bytes of output for the archive, and about one report for drop copy.

## The archive

Sorting, compressing and forcing took 1.1 to 1.5 µs of processor time for a request, and 1.3 to 2.1 µs in all, on a busy machine. At 600,000 a second there are 1.67 µs.
When the archive is eight batches behind, the replica's core waits, and in the compact layout that is the core from which risk liquidates.

| Option | Result |
|---|---|
| A radix sort | No gain that we could measure. The sort was about a twentieth of the time, because Java 25 sorts with vector instructions |
| Compress less | Not tried. The archive already writes 181 bytes a request, or 108 MB a second in each replica, to the disk on which the sequencers wait |
| **Write up to three chunks at once, and publish them in order** | Chosen. It saves no processor time, and removes the ceiling |

## FIX

Writing a report took 554 and 641 ns in two runs, and 464 and 481 ns once numbers were written eight digits at a time, with the checksum by words and the two names copied whole. Reading stayed at about 470 ns.
We had expected to halve it. The three changes were not measured apart.

# 112: An audit that shares nothing with the venue

**Problem.** The harness trades through our own client library and decodes with our own codecs. A misreading that both sides
share, or a document that does not say what the code does, would pass it.

**Choices.**
- Python and its standard library, written from the three protocol documents. It traded at the first attempt, so they suffice.
  The price is speed: 2,000 requests a second, not 300,000.
- Clients only record, and judging comes afterwards, so that a record can be judged again and doctored.
- The truth is `meridian replay`. That runs the same core, so it shows that everybody was told the same story and not that the
  story is right; the reference model does that. Fills, trades and drop copies are also held against each other without it.
- A fixed list of acts, not a random one, so that 85 s always cover every role and kind of fault. Chaos and the simulation draw theirs.
- Faults last 2.5 s, so sitting one out cannot meet the 2 s promise.
- Every run tries 17 forgeries on its own record. By hand, one flipped bit in the 54 MB file gave one wrong response and two
  trades that differ.

**What failed.** The first run broke promise 5 with 20,250 late outcomes, the worst 8.53 s. It ran at the lowest priority beside
a benchmark that filled the machine. Most late outcomes came while restarted JVMs took up to 10 s to start, and the audit's own
loop was held up 18 times. One stall did not look like that: after the leader and a relay were killed with a witness frozen,
output stopped for 3.7 s, of which the election explains 1 s. The surviving leader had just replayed after a corruption, and we
suspected that the relay was not listening to it again. Reading found no such path. The acts now force that very overlap, and
with processors to spare no wait in the whole run passed 0.87 s. So starvation is likely, and not proved.

# One cluster version

The first half of this entry was written afterwards, from commit 29e51238. It does not show what else was tried.

## Records, outputs and snapshots

Every output's header named the binary's own schema, and the chain hashes that header. Snapshots demanded the binary's exact columns. So one more field would have
fenced every upgraded replica. `KnownVersions` now lists what each version adds, and the core withholds that until the sequence activates it. One list that the core
enforces was chosen over a test of the version in each handler; [docs/versions.md](../docs/versions.md) has what is left to handlers.

## Links, entries, checkpoints and directories

The ingress told its messages apart by length, delivery by an ordinal, and no link named a version. They and the stream's messages are now in `links.xml`, and one
`PeerHandshake` stands before every link. It replaces the check of the cluster's ID.

**Which version?** The active one can be rolled back, but a Raft log cannot be unwritten, so an entry in a newer format would close the way back. These formats go by the final version.

**How does a node without a core learn it?**

| Way | For and against |
|---|---|
| Sequencers read `FinaliseVersion` in the log | The core may reject that request, and they cannot tell |
| Replicas put it in their batches, as they release history | It reaches only sequencers. Relays and front ends would need a second and a third way |
| The hello carries it, and is repeated when it rises | One way for all nodes. Chosen |

A leader stamps each entry with the version that it knows, so followers do not depend on when they hear. A front end's word is not taken, since its key may be stolen.

**Nobody waits for the other's hello.** A handshake of one round trip would add that to every reconnection after a fault. Each end speaks at once, and a refused end's frames are never delivered.

**Short blocks are padded.** SBE's decoders trust the version in the header, so a peer could make one read beyond the frame. `LinkMessages` copies the fixed fields, which are at most 34 bytes,
and fills the rest with zeros.

**Not done.** The messages among sequencers and between replicas keep their own codecs behind the hello. No release with a changed link or entry exists yet, so the tests use a next version that changes only the number.

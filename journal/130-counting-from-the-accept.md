# 130: Counting a connection from the accept

**Problem.** A role heard of a connection only when its TLS handshake had ended, and until then nothing counted it. A stranger
who opened 3,600 empty connections a second to each of two sequencers used up their files, and both halted within 8 s. Without
keys, peer ports had no limit at all.

**Options.** Only the last was built. The others were reasoned about.

| | Why not |
|---|---|
| A limit that refuses the newest | A few hundred idle sockets keep every peer out |
| Stop accepting while full | The peer waits behind the flood in the kernel's queue |
| Admit only the cluster file's addresses | Operators' commands read the stream from elsewhere, and client ports need an answer too |
| A limit that drops the oldest | A fast flood pushes a peer out before its handshake ends |
| **Drop the oldest of the largest group**, by address and by stage of the handshake | Chosen |

Enough addresses would make every group a group of one, so the cluster's own machines also have places and threads apart.
Handshakes take turns by address. Without TLS, a node that dials sends an empty frame, because some peers have nothing else to say.

**What the first build got wrong.** Floods against `meridian up --tls` found three things, and each now has a test.

1. A socket that was closed through TLS lingered to say goodbye, so a port with 128 places held 464.
2. On epoll, Netty accepted one connection in each poll, although we had long asked for 256. A gateway then took about 3,000 a
   second, the kernel's queue filled, and logins timed out. It now takes 16 in each poll.
3. With a flood from many addresses, the connection that was dropped was often the one whose handshake was being computed. Closing
   it made the consensus thread wait for the TLS engine's lock. The port took 1,000 connections a second, and a peer did not get in
   within 5 s.

`VouchingTest` then failed once. A link and its first subscription can now arrive in one poll, so a restarted sequencer could send a block before
its status, and the relay counted it by the old status. A stream server now sends its status as a link opens.

**Results.** Each flood ran once, for 8 s unless stated, on a shared machine of 32 processors with a load average of 12 to 30. Timings are noisy. No process stopped.

| Flood | Connections a second | Most files of a node | Slowest honest caller to get in | A trader's worst wait |
|---|---|---|---|---|
| The original, at two Raft ports for 25 s, beside 8 MB/s of input | up to 7,200 | 226 | | 72 ms |
| Empty, at three sequencers | 76,000 | 225 | 97 ms | 14 ms |
| A replayed ClientHello, from one address | 56,000 | 225 | 120 ms | 15 ms |
| The same, from 62,500 addresses | 60,000 | 225 | 82 ms | 12 ms |
| The same, from the peer's own address | 54,000 | 353 | 1.8 s, in up to 17 tries | 18 ms |
| A ClientHello and junk, at all twelve of their ports | 43,000 | 610 | 44 ms | 49 ms |
| Half a ClientHello, at the trader's gateway | 5,300 | 1,107 | 187 ms | 66 ms |
| A whole one, at the trader's gateway | 4,500 | 1,107 | 618 ms | **134 ms** |

The last misses the goal of 100 ms. Handshakes make garbage in the process that also holds a core, and it was collected every 2 s,
in about 110 ms. Only ending TLS in another process will cure that.

**The price.** When 6,000 honest clients came to one desk at once from a slow Python driver, some were dropped in mid-handshake and tried
again. All were in after 6 to 12 s, with up to 22,000 retries. Before, it took 8 to 11 s, with no retries once the gateway was warm.

# 011: A restarted sequencer votes as if it held what it may have acknowledged

**Problem.** Raft assumes that disks remember. In the spike a follower lagged, the leader died, the other follower came
back with an old disk and elected the laggard, and 120,000 acknowledged messages were gone (`journal/002`). A stale disk
looks healthy from inside, so every start has to be treated as one. Yet a member must come back with no operator and
without disturbing the leader.

**Options.** All reasoned; only the last was built.

| Option | Why not |
|---|---|
| Rejoin under a new peer ID (the design's guess) | Two membership changes for every restart, each a moment of risk; and a cold start has no leader to make them |
| Catch up before starting Ratis | A second replication protocol, and the log has moved on by the time it ends |
| A counter on disk that peers remember | Only detects a stale disk if the copy is older than the last start; peers can forget too |
| **A floor from a survey, enforced on Raft's messages** | Needs our own transport, which we wanted anyway (`journal/010`) |

**The rule** (`RejoinGuard`). After opening its log a member drops all appends and refuses all votes, and asks every
peer for its term, the end of its log and its membership. The membership is that of the most advanced log. The survey
is conclusive when either

- (a) the answers of members that have finished their own surveys meet every majority, and one of them is the leader of
  the highest term heard; or
- (b) every member has answered, and a majority does not know itself to have lost data.

The highest term and the most advanced log end are its *floor*. It then refuses leaders below that term, votes only in
later terms and only for candidates whose log reaches the floor, and does not stand until its own does. It takes appends
at once, since an acknowledgement of what it really holds is true. While it waits, a later conclusive survey may lower
the floor: the first can name an entry that died unwritten with its leader.

One rule is for candidates (`Canvass`): a vote counts only if every earlier voter of that term still answers on the same
connection afterwards.

**Why it is safe.** We assume that only a minority has lost data at any time, and count a member among them until it
has caught up. Raft needs two things of a member R, and the floor stands in for both.

1. *R refuses candidates who lack a committed entry that R acknowledged.* Raft's proof uses only that R's log end is at
   or beyond that entry, so it is enough that the floor is. In (a) the leader of the highest term holds every entry that
   is committed or that it may yet commit, and by point 2 no later leader existed when R went down. In (b) a committed
   entry was on a majority, of which somebody is intact and has answered; an entry that may yet be committed with R's
   old acknowledgement is held by a living leader, who has answered too.
2. *R does not vote twice in a term, or serve a leader older than a term that it helped to begin.* If R's vote elected
   somebody, then by the candidates' rule a whole majority held that term at one moment, before R went down. The survey
   meets that majority in a member who remembers, or whose own floor does. If the election was still open, R's vote is
   either its last one, which is the same case, or is followed by a check that R fails.

A leader's `matchIndex` for R may stay too high. That is the same as R losing its disk just after the commit, so the new
peer ID is not needed.

**The model.** `docs/models/rejoin.pml`, Spin. It has one entry, and votes and acknowledgements that outlive their giver.
It leaves out membership changes and the lowering of the floor.

| Members, last term, restarts | Rule removed | States | Result |
|---|---|---|---|
| 3, 3, 3 | | 7,200,291 | holds |
| 5, 2, 1 | | 4,407,054 | holds |
| 3, 3, 3 | the whole guard | 387 | violated |
| 5, 2, 1 | the leader need not be in the survey | 25,106 | violated |
| 5, 2, 1 | the candidates' rule | 118,961 | violated |

`RejoinTest` runs the spike's schedule, its empty-disk twin and a cold start with a stale disk on real members.

**What it costs.** With three members, (a) needs both others. So if one is dead and another restarts, the venue waits
although two are up, says for whom, and offers `override`. Five members need only three of the other four.

**Wrong guesses.**
- That most of the others were enough. Among five, the leader can complete a majority with R's forgotten acknowledgement
  and one that arrives *after* the survey.
- That the survey alone covers votes. R can vote, forget and survey three members that the candidate has not reached yet.
- That a member could be told "the cluster is new" and skip the survey. The flag now only says that empty disks have
  lost nothing, and it ends as soon as the member sees any log (`journal/bugs/D18-new-cluster-on-a-wiped-member.md`).

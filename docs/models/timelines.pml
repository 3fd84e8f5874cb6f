/*
 * Timelines (journal/210), with sequencers and relays that can come back on any disk that they ever had. docs/models/check runs it.
 *
 * Committed records form a tree, and a disk is the last record that it holds. Raft and the rejoin guard are taken as
 * rejoin.pml shows them to be, so an election or a commit is one step. A timeline is named by its first record, which also
 * stands for the table of timelines up to there. The properties:
 *   1. No two records have the same timeline and number.
 *   2. A relay that is in the venue's timeline holds only the venue's records, and never leaves that timeline for another.
 *   3. While most sequencers hold the venue's last record, no leader goes on without it, unless an operator overrides.
 *   4. put-back goes on from the venue's last record if any relay holds it.
 *
 * Each of these removes one rule, and Spin then finds a violation:
 *   -DNO_COLD_START    a leader that has run on needs no other member to have done so (1)
 *   -DNO_OVERRIDE      an override begins no timeline (1; needs N=5)
 *   -DONE_SEQUENCER    a relay takes its timelines from any one sequencer (2)
 *   -DANY_BLOCK        it takes any block that follows its own (2)
 *   -DNO_MOVING_ASIDE  it keeps what it holds when it learns of a timeline (2)
 *   -DNO_SHUTTING_OUT  sequencers whose histories have forked speak to each other (3)
 *   -DSILENT_RELAY     put-back passes over a relay that does not answer (4)
 */
#ifndef N
#define N 3
#endif
#ifndef RELAYS
#define RELAYS 2
#endif
#ifndef RECORDS
#define RECORDS 3
#endif
#define MAJORITY (N / 2 + 1)
#define IN(set, i) ((set) >> (i) & 1)
#define COUNT(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4))
#define NOBODY N

/* The records, from 1. 0 is an empty disk. */
byte made;
byte parent[RECORDS + 1], number[RECORDS + 1], timeline[RECORDS + 1];
byte ancestors[RECORDS + 1] = 1;        /* as a set, with the record itself */
byte venue;                             /* the last one committed */
#define HOLDS(end, r) IN(ancestors[end], r)
#define FORK(a, b) (!HOLDS(a, b) && !HOLDS(b, a))
#define ADMITS(t, r) ((r) == 0 || HOLDS(t, r) || timeline[r] == (t))

/* Sequencers. */
byte disk[N];
byte inTimeline;                        /* those whose process has applied a live leader's input */
byte leader = NOBODY;
bool owesTimeline;

/* Relays. One more place, since Promela has no empty arrays. */
byte stream[RELAYS + 1], table[RELAYS + 1];

/* Chosen within one step, and cleared at its end. */
byte i, j, set, r, k;
bool ok, overridden;

inline endStep() {
    for (j : 0 .. RELAYS - 1) { assert(table[j] != timeline[venue] || HOLDS(venue, stream[j])) }
    i = 0; j = 0; set = 0; r = 0; k = 0; ok = false; overridden = false
}

inline pickMajority() {
    select(set : 1 .. (1 << N) - 1);
    ok = COUNT(set) >= MAJORITY
}

inline elect() {
    select(i : 0 .. N - 1);
    pickMajority();
    if :: overridden = (set & ~inTimeline) != 0 :: skip fi;
    ok = ok && IN(set, i);
    /* A voter that has restarted has surveyed every member, unless it was overridden. */
    for (j : 0 .. N - 1) {
        if
        :: IN(set, j) || ((set & ~inTimeline) != 0 && !overridden) ->
#ifdef NO_SHUTTING_OUT
            ok = ok && (HOLDS(disk[i], disk[j]) || FORK(disk[i], disk[j]))
#else
            ok = ok && HOLDS(disk[i], disk[j])
#endif
        :: else
        fi;
        k = k + HOLDS(disk[j], venue)
    }
    if
    :: ok ->
        assert(overridden || k < MAJORITY || HOLDS(disk[i], venue));
        leader = i;
#ifdef NO_COLD_START
        owesTimeline = !IN(inTimeline, i) || overridden
#elif defined(NO_OVERRIDE)
        owesTimeline = 2 * COUNT(inTimeline) < N
#else
        owesTimeline = 2 * COUNT(inTimeline) < N || overridden
#endif
    :: else
    fi
}

/* A follower that has restarted since the election has surveyed this leader. */
inline commit() {
    pickMajority();
    ok = ok && IN(set, leader);
    for (j : 0 .. N - 1) { ok = ok && (!IN(set, j) || HOLDS(disk[leader], disk[j])) }
    if
    :: ok ->
        made++;
        parent[made] = disk[leader];
        number[made] = number[parent[made]] + 1;
        timeline[made] = (owesTimeline -> made : timeline[parent[made]]);
        ancestors[made] = ancestors[parent[made]] | 1 << made;
        for (r : 1 .. made - 1) { assert(timeline[r] != timeline[made] || number[r] != number[made]) }
        for (j : 0 .. N - 1) { disk[j] = (IN(set, j) -> made : disk[j]) }
        inTimeline = inTimeline | set;
        owesTimeline = false;
        venue = made
    :: else
    fi
}

inline restartSequencer() {
    select(i : 0 .. N - 1);
    select(r : 0 .. made);
    disk[i] = r;
    inTimeline = inTimeline & ~(1 << i);
    if :: leader == i || COUNT(inTimeline) < MAJORITY -> leader = NOBODY; owesTimeline = false :: else fi
}

inline restartRelay() {
    select(i : 0 .. RELAYS - 1);
    select(r : 0 .. made);
    stream[i] = r;
    table[i] = timeline[r]
}

inline learnTimelines() {
    select(i : 0 .. RELAYS - 1);
    select(r : 1 .. RECORDS);
    for (j : 0 .. N - 1) { k = k + (IN(inTimeline, j) && timeline[disk[j]] == r) }
    if
#ifdef ONE_SEQUENCER
    :: k >= 1 && !HOLDS(table[i], r) ->
#else
    :: k >= MAJORITY && !HOLDS(table[i], r) ->
#endif
        assert(table[i] != timeline[venue]);
        table[i] = r;
#ifndef NO_MOVING_ASIDE
        do :: !ADMITS(r, stream[i]) -> stream[i] = parent[stream[i]] :: else -> break od
#endif
    :: else
    fi
}

/* From anybody at all: any record that was ever committed may be on offer. */
inline takeBlock() {
    select(i : 0 .. RELAYS - 1);
    select(r : 0 .. made);
    ok = r > 0 && parent[r] == stream[i];
#ifndef ANY_BLOCK
    ok = ok && ADMITS(table[i], r);
#endif
    stream[i] = (ok -> r : stream[i])
}

inline putBack() {
    select(i : 0 .. RELAYS - 1);
    select(k : 0 .. N - 1);
    ok = stream[i] != disk[k];
    for (j : 0 .. N - 1) { ok = ok && HOLDS(stream[i], disk[j]) }
#ifndef SILENT_RELAY
    for (j : 0 .. RELAYS - 1) { ok = ok && HOLDS(stream[i], stream[j]) }
#endif
    if
    :: ok ->
        for (j : 0 .. RELAYS - 1) { assert(stream[j] != venue || HOLDS(stream[i], venue)) }
        disk[k] = stream[i]
    :: else
    fi
}

active proctype cluster() {
    do
    :: atomic { made < RECORDS -> elect(); endStep() }
    :: atomic { made < RECORDS && leader != NOBODY -> commit(); endStep() }
    :: atomic { restartSequencer(); endStep() }
    :: atomic { RELAYS > 0 -> restartRelay(); endStep() }
    :: atomic { RELAYS > 0 -> learnTimelines(); endStep() }
    :: atomic { RELAYS > 0 -> takeBlock(); endStep() }
    :: atomic { RELAYS > 0 && leader == NOBODY -> putBack(); endStep() }
    od
}

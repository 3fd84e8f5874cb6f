/*
 * Going on after disks have been lost (journal/700), with Raft's terms, which timelines.pml leaves out. docs/models/check runs it.
 *
 * Committed records form a tree, and a log is the last record that it holds. A sequencer can come back on any disk that any ever
 * had. Its stream is taken to be lost, so only its timelines can show a fork. A relay may be silent at any time. The properties:
 *   1. A record that a relay has passed on stays in the venue's history, unless an operator names every relay that had it.
 *   2. No log outside the venue's history has a term as late as the leader's, unless its timelines shut it out. So Raft replaces it.
 *   3. Two members with the venue's log start by themselves when every relay answers, whatever the others hold of earlier timelines.
 *      So they do whatever a relay holds that an operator has gone without, and that has not rejoined.
 *
 * Each of these removes one rule, and Spin then finds a violation:
 *   -DSILENT_AT_START     a start passes over a relay that does not answer (1)
 *   -DSILENT_AT_OVERRIDE  so does an override, although the operator has not named it (1)
 *   -DNO_SALVAGE          a relay that starts drops what lies behind damage, or was only in its memory (1)
 *   -DNO_LEAP=PUT_BACK    a put-back goes on in the next term that the remaining disks allow (2)
 *   -DNO_LEAP=OVERRIDE    so does an override (2)
 *   -DNO_LEAP=START       so does a start on copies (2)
 *   -DGIVEN_UP_COUNTS     a relay's records hold up a start although they were given up (3)
 *   -DOUTDATED_IS_SILENT  so does a sequencer that is shut out for such records (3)
 *   -DLOST_IS_FORGOTTEN   so does a relay that an operator has gone without (3)
 *   -DLOST_FOR_EVER       such a relay is passed over even after it has rejoined (1)
 */
#ifndef RECORDS
#define RECORDS 4
#endif
#ifndef NO_LEAP
#define NO_LEAP 0
#endif
#define N 3
#define RELAYS 2
#define START 1
#define PUT_BACK 2
#define OVERRIDE 3
#define TERMS_PER_TIMELINE (2 * RECORDS)
#define IN(set, i) ((set) >> (i) & 1)

/* The records, from 1. 0 is an empty disk. A timeline is named by its first record. */
byte made;
byte number[RECORDS + 1], term[RECORDS + 1], timeline[RECORDS + 1], timelines[RECORDS + 1];
byte ancestors[RECORDS + 1] = 1;        /* as a set, with the record itself */
byte venue;                             /* the last one committed */
#define HOLDS(end, r) IN(ancestors[end], r)
#define GAVE_UP(end, r) (!HOLDS(end, r) && HOLDS(end, timeline[r]) && timeline[end] != timeline[r])
#define BETTER(a, b) (term[a] > term[b] || (term[a] == term[b] && number[a] > number[b]))

byte disk[N];
byte stream[RELAYS];
byte passedOn[RELAYS];                  /* the last of the venue's records that each relay has had */
bool leads;
byte without[RELAYS];                   /* the timeline that began without it, until it rejoins or no disk says so */
#define LEFT_BEHIND(end, i) (without[i] != 0 && HOLDS(end, without[i]))

/* Chosen within one step, and cleared at its end. */
byte i, how, best, from, silent, named, next;
bool ok, sound;

inline endStep() {
    i = 0; how = 0; best = 0; from = 0; silent = 0; named = 0; next = 0; ok = false; sound = false
}

/* Whichever members lack it are covered by a later restart. */
inline commit(begins) {
    made++;
    number[made] = number[from] + 1;
    term[made] = next;
    timeline[made] = (begins -> made : timeline[from]);
    timelines[made] = timelines[from] + begins;
    ancestors[made] = ancestors[from] | 1 << made;
    venue = made;
    for (i : 0 .. N - 1) { disk[i] = made }
    for (i : 1 .. made) { assert(!GAVE_UP(venue, i) || term[i] < next) }
}

/* Perhaps after a failover. */
inline trade() {
    from = venue;
    if :: next = term[venue] :: next = term[venue] + 1 fi;
    commit(0)
}

inline goOn() {
    select(how : START .. OVERRIDE);
    select(silent : 0 .. 3);
    if :: how != START -> select(named : 0 .. 3) :: else fi;
    for (i : 0 .. N - 1) { best = (BETTER(disk[i], best) -> disk[i] : best) }
    if
    :: how == PUT_BACK -> select(i : 0 .. RELAYS - 1); from = stream[i]; ok = !IN(silent, i) && HOLDS(from, best)
    :: else -> from = best; ok = true
    fi;
    sound = how == START && silent == 0 && disk[0] == venue && disk[1] == venue;
    for (i : 0 .. N - 1) {
        sound = sound && HOLDS(venue, timeline[disk[i]]);
#ifdef OUTDATED_IS_SILENT
        ok = ok && !GAVE_UP(from, disk[i]);
#endif
        ok = ok && HOLDS(from, timeline[disk[i]])
    }
    for (i : 0 .. RELAYS - 1) {
        sound = sound && (HOLDS(venue, timeline[stream[i]]) || LEFT_BEHIND(venue, i));
        if
        :: IN(named, i)
#ifndef LOST_IS_FORGOTTEN
        :: !IN(silent, i) && LEFT_BEHIND(from, i)
#endif
#ifdef SILENT_AT_START
        :: IN(silent, i) && how == START
#endif
#ifdef SILENT_AT_OVERRIDE
        :: IN(silent, i) && how == OVERRIDE
#endif
#ifndef GIVEN_UP_COUNTS
        :: !IN(silent, i) && GAVE_UP(from, stream[i])
#endif
        :: else -> ok = ok && !IN(silent, i) && HOLDS(from, stream[i])
        fi
    }
    assert(ok || !sound);
    if
    :: ok ->
        for (i : 0 .. RELAYS - 1) {
            assert(HOLDS(from, passedOn[i]) || IN(named, i));
            passedOn[i] = (HOLDS(from, passedOn[i]) -> passedOn[i] : 0)
        }
        next = term[best] + 1;
        if
        :: how != NO_LEAP && next <= timelines[from] * TERMS_PER_TIMELINE -> next = timelines[from] * TERMS_PER_TIMELINE + 1
        :: else
        fi;
        commit(1);
        for (i : 0 .. RELAYS - 1) { without[i] = (IN(named, i) -> made : without[i]) }
        leads = true
    :: else
    fi
}

inline rejoin() {
#ifndef LOST_FOR_EVER
    without[i] = 0;
#endif
    stream[i] = venue;
    passedOn[i] = venue
}

active proctype cluster() {
    do
    :: atomic { select(i : 0 .. RELAYS - 1); without[i] = 0; endStep() }
    :: atomic { made < RECORDS && leads -> trade(); endStep() }
    :: atomic { made < RECORDS && !leads -> goOn(); endStep() }
    :: atomic { leads -> select(i : 0 .. RELAYS - 1); rejoin(); endStep() }
    :: atomic { select(i : 0 .. N - 1); select(from : 0 .. made); disk[i] = from; leads = false; endStep() }
#ifdef NO_SALVAGE
    :: atomic { select(i : 0 .. RELAYS - 1); stream[i] = timeline[stream[i]]; endStep() }
#endif
    od
}

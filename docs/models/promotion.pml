/*
 * Promotion of a standby site (journal/461). docs/models/check runs it.
 *
 * Two sites have three sequencers each. Records form a tree as in timelines.pml, and a disk is the last record that it holds. A
 * promotion is a record too, which an operator gives to one sequencer at a time, and may give up at any point. The old site need not
 * have stopped, and any node may hear of any other at any time, or never. A promotion is *decided* once a majority of its site has had it.
 * The properties:
 *   1. No sequencer is superseded by a promotion that is not decided.
 *   2. None is superseded while its history has as many promotions as any that is decided.
 *   3. A relay never goes back to a history with fewer promotions.
 *   4. A relay follows no promotion that is not decided.
 *
 * Each of these removes one rule, and Spin then finds a violation:
 *   -DANY_PROMOTION    one sequencer's word supersedes, although its timeline has not begun (1)
 *   -DLATEST_WINS      of two forked histories, that with the later record supersedes the other (2)
 *   -DNO_RANK          a relay takes the table of whichever site's majority it hears (3)
 *   -DONE_SEQUENCER    a site commits with fewer than a majority (4)
 */
#ifndef RECORDS
#define RECORDS 5
#endif
#define N 3
#define IN(set, i) ((set) >> (i) & 1)
#define COUNT(set) (IN(set, 0) + IN(set, 1) + IN(set, 2))
#define SITE(i) ((i) / N)

/* Record 1 founds the venue at site 0. Record 0 is an empty disk. */
byte made = 1;
byte ancestors[RECORDS + 1];            /* as a set, with the record itself */
byte voters[RECORDS + 1];               /* the site whose sequencers vote after it */
byte promotions[RECORDS + 1];
byte promotion[RECORDS + 1];            /* the last at or before it, or 0 */
byte given[RECORDS + 1];                /* for a promotion, who of its site has had it */
byte mostDecided;
#define HOLDS(end, r) IN(ancestors[end], r)
#define FORK(a, b) (!HOLDS(a, b) && !HOLDS(b, a))
#define BEGUN(r) (promotion[r] != (r))
#define DECIDED(r) (promotion[r] == 0 || COUNT(given[promotion[r]]) >= 2)

byte disk[2 * N];
byte relay = 1;                         /* the last record that the relays hold */

/* Chosen within one step, and cleared at its end. */
byte i, j, k, set, r;
bool ok;

inline endStep() { i = 0; j = 0; k = 0; set = 0; r = 0; ok = false }

inline append(parent) {
    made++;
    ancestors[made] = ancestors[parent] | 1 << made;
    voters[made] = voters[parent];
    promotions[made] = promotions[parent];
    promotion[made] = promotion[parent]
}

inline give(to, record) {
    disk[to] = record;
    given[promotion[record]] = (promotion[record] == 0 -> 0 : given[promotion[record]] | 1 << (to) % N);
    mostDecided = (DECIDED(record) && promotions[record] > mostDecided -> promotions[record] : mostDecided)
}

inline commit() {
    select(i : 0 .. 2 * N - 1);
    select(set : 1 .. 7);
    ok = disk[i] != 0 && voters[disk[i]] == SITE(i) && IN(set, i % N);
#ifndef ONE_SEQUENCER
    ok = ok && COUNT(set) >= 2;
#endif
    for (j : 0 .. N - 1) { ok = ok && (!IN(set, j) || HOLDS(disk[i], disk[SITE(i) * N + j])) }
    if
    :: ok ->
        r = disk[i];
        append(r);
        for (j : 0 .. N - 1) {
            k = SITE(i) * N + j;
            if :: IN(set, j) -> give(k, made) :: else fi
        }
        if
#ifdef NO_RANK
        :: true ->
#else
        :: promotions[made] >= promotions[relay] ->
#endif
            assert(promotions[made] >= promotions[relay] && DECIDED(made));
            relay = made
        :: skip
        fi
    :: else
    fi
}

/* A new promotion from what the relays hold, or the last one once more. A sequencer takes none while it has another under way. */
inline promote() {
    select(i : 0 .. 2 * N - 1);
    if
    :: (disk[i] == 0 || BEGUN(disk[i])) && made < RECORDS && voters[relay] != SITE(i) ->
        append(relay);
        voters[made] = SITE(i);
        promotions[made]++;
        promotion[made] = made;
        give(i, made)
    :: select(r : 1 .. RECORDS);
        if
        :: promotion[r] == r && voters[r] == SITE(i) && (disk[i] == 0 || BEGUN(disk[i])) && promotions[disk[i]] < promotions[r] -> give(i, r)
        :: else
        fi
    fi
}

inline hear() {
    select(i : 0 .. 2 * N - 1);
    select(j : 0 .. 2 * N - 1);
    r = disk[j];
    ok = disk[i] != 0 && (SITE(i) != SITE(j) || FORK(disk[i], r));
    for (j : 0 .. 2 * N - 1) { k = k + (SITE(j) != SITE(i) && disk[j] == r) }
#ifndef ANY_PROMOTION
    ok = ok && (BEGUN(r) || k >= 2);
#endif
    if
#ifdef LATEST_WINS
    :: ok && FORK(disk[i], r) && r > disk[i] ->
#else
    :: ok && promotions[r] > promotions[disk[i]] ->
#endif
        assert(DECIDED(r) && promotions[disk[i]] < mostDecided);
        disk[i] = 0
    :: else
    fi
}

init {
    atomic { ancestors[0] = 1; ancestors[1] = 3; disk[0] = 1; disk[1] = 1; disk[2] = 1 }
    do
    :: atomic { made < RECORDS -> commit(); endStep() }
    :: atomic { promote(); endStep() }
    :: atomic { hear(); endStep() }
    od
}

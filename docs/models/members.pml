/*
 * Changes of members as the leader makes them (docs/sequencer.md). docs/models/check runs it.
 *
 * A change is two entries: a joint one, which needs majorities of both the old voters and the new, and once that is
 * committed one with the new alone. A leader's first entry names only the new voters of its log, whether or not the joint
 * entry is committed. Every entry here names voters, and stands for the orders that follow it too. Disks forget nothing.
 *
 * Safety: no term has two leaders, and no committed entry is replaced. Progress: in every state, any set of members that is a
 * majority of the voters now in question can elect one of them.
 *
 * Each of these removes one rule, and Spin then finds a violation:
 *   -DANY_CHANGE         several members change at once (safety)
 *   -DKNOWN_CANDIDATES   a member votes only for those that its own log names (progress)
 *   -DNO_HOLDING_BACK    a leaver is sent its removal before a majority of those who stay have it (progress)
 */
#ifndef N
#define N 4
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef CHANGES
#define CHANGES 2
#endif
#define LENGTH (TERMS + 2 * CHANGES)
#define BIT(i) (1 << (i))
#define IN(set, i) (((set) & BIT(i)) != 0)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define EVERYBODY (BIT(N) - 1)

/* An entry is its term, the old voters if it is a joint one, and the new. */
#define ENTRY(t, old, new) ((t) << 10 | (old) << 5 | (new))
#define TERM(e) ((e) >> 10)
#define OLD(e) ((e) >> 5 & 31)
#define NEW(e) ((e) & 31)
#define MOST(set, of) (2 * COUNT((set) & (of)) > COUNT(of))
#define QUORUM(set, e) (MOST(set, NEW(e)) && (OLD(e) == 0 || MOST(set, OLD(e))))
#define AT(i, k) logs[(i) * LENGTH + (k)]
#define LAST(i) AT(i, size[i] - 1)
#define RANK(i) (TERM(LAST(i)) * LENGTH + size[i])
#define HOLDS(j, i, k) (size[j] > (k) && AT(j, k) == AT(i, k))

short logs[N * LENGTH];
byte size[N] = 1;
byte term[N] = 1;
bool leads[N];
bool settled[N];        /* a leader has committed all of its log */

short history[LENGTH];  /* what has been committed */
byte committed = 1;
byte ledTerms = 2;
byte changes;

hidden int a, b, c, holders, living, electable;

#ifdef KNOWN_CANDIDATES
#define WOULD_VOTE(j, i) (RANK(j) <= RANK(i) && IN(NEW(LAST(j)), i))
#else
#define WOULD_VOTE(j, i) (RANK(j) < RANK(i) || (RANK(j) == RANK(i) && IN(NEW(LAST(j)), i)))
#endif

#ifdef ANY_CHANGE
#define ALLOWED(from, to) ((from) != (to))
#else
#define ALLOWED(from, to) (COUNT((from) ^ (to)) == 1)
#endif

inline write(i, entry) {
    AT(i, size[i]) = entry; size[i]++; settled[i] = false
}

inline findHolders(i, k) {
    holders = 0;
    for (a : 0 .. N - 1) { holders = holders | (HOLDS(a, i, k) && term[a] >= term[i] -> BIT(a) : 0) }
}

inline checkProgress() {
#ifndef ANY_CHANGE
    for (living : 1 .. EVERYBODY) {
        b = QUORUM(living, history[committed - 1]);
        for (a : 0 .. N - 1) {
            b = b && (size[a] < committed || AT(a, committed - 1) != history[committed - 1] || QUORUM(living, LAST(a)))
        }
        electable = !b;
        for (a : 0 .. N - 1) {
            holders = 0;
            for (c : 0 .. N - 1) { holders = holders | (IN(living, c) && WOULD_VOTE(c, a) -> BIT(c) : 0) }
            electable = electable || (IN(living, a) && IN(NEW(LAST(a)), a) && QUORUM(holders, LAST(a)))
        }
        assert(electable)
    }
#endif
    skip
}

/* The voters are any set; the term is the first that none of them has seen, or a later one. */
inline elect(i, voters, t) {
    b = IN(voters, i) && IN(NEW(LAST(i)), i) && QUORUM(voters, LAST(i));
    for (a : 0 .. N - 1) { b = b && (!IN(voters, a) || (term[a] < t && WOULD_VOTE(a, i))) }
    if
    :: b ->
        assert(!IN(ledTerms, t)); ledTerms = ledTerms | BIT(t);
        for (a : 0 .. N - 1) {
            if :: IN(voters, a) -> term[a] = t; leads[a] = false; settled[a] = false :: else fi
        }
        leads[i] = true;
        c = ENTRY(t, 0, NEW(LAST(i)));
        write(i, c);
        checkProgress()
    :: else
    fi
}

/* One entry at a time. Somebody who is no member gets only what is committed, as a newcomer that is catching up. */
inline append(i, j) {
    c = 0;
    do :: c < size[i] && HOLDS(j, i, c) -> c++ :: else -> break od;
    b = leads[i] && j != i && term[j] <= term[i] && c < size[i];
    b = b && (IN(NEW(LAST(i)) | OLD(LAST(i)), j) || c < committed);
#ifndef NO_HOLDING_BACK
    if
    :: b && IN(OLD(LAST(i)), j) && !IN(NEW(LAST(i)), j) && c == size[i] - 1 ->
        findHolders(i, c); b = MOST(holders, NEW(LAST(i)))
    :: else
    fi;
#endif
    if
    :: b ->
        term[j] = term[i]; leads[j] = false;
        for (a : c .. LENGTH - 1) { AT(j, a) = 0 }
        size[j] = c;
        write(j, AT(i, c));
        checkProgress()
    :: else
    fi
}

inline commit(i) {
    findHolders(i, size[i] - 1);
    if
    :: leads[i] && !settled[i] && QUORUM(holders, LAST(i)) ->
        for (a : 0 .. size[i] - 1) { assert(a >= committed || history[a] == AT(i, a)); history[a] = AT(i, a) }
        committed = (size[i] > committed -> size[i] : committed);
        settled[i] = true;
        if :: OLD(LAST(i)) != 0 -> c = ENTRY(term[i], 0, NEW(LAST(i))); write(i, c) :: else fi;
        checkProgress()
    :: else
    fi
}

inline change(i, voters) {
    if
    :: settled[i] && changes < CHANGES && IN(voters, i) && COUNT(voters) >= 3 && ALLOWED(NEW(LAST(i)), voters) ->
        changes++;
        c = ENTRY(term[i], NEW(LAST(i)), voters);
        write(i, c);
        checkProgress()
    :: else
    fi
}

init {
    byte i, other, t;
    atomic {
        select (other : 3 .. N);
        history[0] = ENTRY(1, 0, BIT(other) - 1);
        for (i : 0 .. N - 1) { AT(i, 0) = history[0] }
        leads[0] = true; settled[0] = true; i = 0; other = 0
    }
    do
    :: atomic {
        select (i : 0 .. N - 1);
        if
        :: select (other : 7 .. EVERYBODY); select (t : 2 .. TERMS); skip; d_step { elect(i, other, t) }
        :: leads[i] -> select (other : 0 .. N - 1); skip; d_step { append(i, other) }
        :: leads[i] -> d_step { commit(i) }
        :: settled[i] -> select (other : 7 .. EVERYBODY); skip; d_step { change(i, other) }
        fi;
        i = 0; other = 0; t = 0
    }
    od
}

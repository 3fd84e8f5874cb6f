/*
 * The rejoin guard (journal/011) around a small Raft. docs/models/check runs it.
 *
 * A log is modelled by whether it holds the one entry that the first leader writes. The property is Raft's own: once
 * that entry is committed, every later leader has it, and no term has two leaders. A member may restart at any moment;
 * a minority of members may come back having forgotten any of their entry, term and vote. Votes and acknowledgements
 * that a member gave before it forgot still count, as they do in the real system.
 *
 * A restart on the same boot finds what the member had promised in memory, and needs no survey if the disk still has the entry.
 *
 * Each of these removes one rule, and Spin then finds a violation:
 *   -DNO_GUARD       a restarted member takes part at once
 *   -DANY_MAJORITY   a survey of most of the others is enough, with or without the leader (needs N=5)
 *   -DNO_CONFIRM     a candidate does not check that its earlier voters are in the same life (needs N=5)
 *   -DANY_DISK       a restart on the same boot believes a disk that has lost the entry
 *   -DNO_TERM_KEPT   it goes by the term and the vote on that disk
 *   -DONE_SURVIVOR   of three, the word of one peer that never restarted is enough, so that a reboot need not wait for a dead one
 */
#ifndef N
#define N 3
#endif
#ifndef RESTARTS
#define RESTARTS 3
#endif
#ifndef TERMS
#define TERMS 3
#endif
#define MAJORITY (N / 2 + 1)
#define BIT(i) (1 << (i))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define EVERYBODY (BIT(N) - 1)
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* On disk. */
byte term[N] = 1;
bool voted[N] = true;
bool has[N];

/* In memory. */
byte role[N];
byte votes[N];          /* a candidate's voters */
bool lapsed[N];         /* one of them has restarted since it voted */
bool surveyed[N] = true;
bool floor[N];          /* its floor lies beyond the entry, so it may have acknowledged it */
byte heard[N];          /* during a survey: who has answered, */
byte vouchers[N];       /* which of them had finished their own, */
byte highest[N];        /* the highest term, */
bool led[N];            /* and whether that term's leader was among them */

/* For the property and the bounds. */
byte acks = 1;          /* as the first leader counts them */
bool committed;
byte ledTerms = 2;
byte restarts, lost;

inline learn(i, t) {
    if
    :: t > term[i] -> term[i] = t; voted[i] = false; role[i] = FOLLOWER; votes[i] = 0; lapsed[i] = false
    :: else
    fi
}

inline hear(i, j) {
    heard[i] = heard[i] | BIT(j);
    vouchers[i] = vouchers[i] | (surveyed[j] -> BIT(j) : 0);
    floor[i] = floor[i] || has[j];
    if
    :: term[j] > highest[i] -> highest[i] = term[j]; led[i] = role[j] == LEADER
    :: term[j] == highest[i] -> led[i] = led[i] || role[j] == LEADER
    :: else
    fi
}

#ifdef ANY_MAJORITY
#define CONCLUSIVE(i) (heard[i] == EVERYBODY || 2 * COUNT(vouchers[i]) >= N)
#elif defined(ONE_SURVIVOR)
#define CONCLUSIVE(i) (heard[i] == EVERYBODY || (vouchers[i] & ~restarted) != 0)
byte restarted;
#else
#define CONCLUSIVE(i) (heard[i] == EVERYBODY || (led[i] && 2 * COUNT(vouchers[i]) >= N))
#endif

#ifdef NO_CONFIRM
#define CONFIRMED(j) true
#else
#define CONFIRMED(j) (!lapsed[j])
#endif

/* What member i does about peer j. */
#define MEET(j) \
    :: d_step { j < N && j != i && !surveyed[i] && !(heard[i] & BIT(j)) -> hear(i, j % N) } \
    :: d_step { j < N && j != i && surveyed[i] && role[j % N] == LEADER && term[j % N] >= term[i] -> /* append */ \
        learn(i, term[j % N]); role[i] = FOLLOWER; votes[i] = 0; lapsed[i] = false; \
        has[i] = has[j % N]; floor[i] = false; lost = lost & ~BIT(i); \
        acks = acks | (term[i] == 1 -> BIT(i) : 0); \
        committed = committed || (term[i] == 1 && COUNT(acks) >= MAJORITY); \
        assert(!committed || !emptyLeader) } \
    :: d_step { j < N && j != i && surveyed[i] && role[j % N] == CANDIDATE \
            && (term[j % N] > term[i] || (term[j % N] == term[i] && !voted[i])) \
            && (has[j % N] || !(has[i] || floor[i])) -> /* vote */ \
        learn(i, term[j % N]); voted[i] = true; \
        votes[j % N] = votes[j % N] | (CONFIRMED(j % N) -> BIT(i) : 0) }

#ifdef ANY_DISK
#define DISK_IS_WHOLE(i) true
#else
#define DISK_IS_WHOLE(i) (has[i] == had)
#endif

bool emptyLeader;       /* some leader has been elected without the entry */

proctype member(byte i) {
    byte k, promised;
    bool had, sealed;
end:
    do
    MEET(0) MEET(1) MEET(2) MEET(3) MEET(4)
    :: d_step { !surveyed[i] && CONCLUSIVE(i) ->
        /* It behaves as if it had voted in the highest term. */
        term[i] = highest[i]; voted[i] = true; surveyed[i] = true; floor[i] = floor[i] && !has[i];
        heard[i] = 0; vouchers[i] = 0; highest[i] = 0; led[i] = false }
    :: d_step { surveyed[i] && !floor[i] && role[i] != LEADER && term[i] < TERMS -> /* stand */
        term[i]++; voted[i] = true; role[i] = CANDIDATE; votes[i] = BIT(i); lapsed[i] = false }
    :: d_step { role[i] == CANDIDATE && COUNT(votes[i]) >= MAJORITY ->
        role[i] = LEADER; votes[i] = 0; lapsed[i] = false;
        assert(!(ledTerms & BIT(term[i]))); ledTerms = ledTerms | BIT(term[i]);
        emptyLeader = emptyLeader || !has[i];
        assert(!committed || !emptyLeader) }
    :: atomic { restarts < RESTARTS -> restarts++;
#ifdef ONE_SURVIVOR
        restarted = restarted | BIT(i);
#endif
        sealed = surveyed[i] && !floor[i]; had = has[i]; promised = term[i];
        if
        :: skip
        :: COUNT(lost | BIT(i)) < MAJORITY -> lost = lost | BIT(i);
            if :: has[i] = false :: skip fi;
            if :: term[i] = 1; voted[i] = false :: voted[i] = false :: skip fi
        fi;
        role[i] = FOLLOWER; votes[i] = 0; lapsed[i] = false; floor[i] = false;
        for (k : 0 .. N - 1) { lapsed[k] = lapsed[k] || (votes[k] & BIT(i)) != 0 }
        k = 0;
#ifndef NO_GUARD
        if
        :: sealed && DISK_IS_WHOLE(i) ->
#ifndef NO_TERM_KEPT
            term[i] = promised; voted[i] = true;
#endif
            skip
        :: surveyed[i] = false; heard[i] = BIT(i); vouchers[i] = 0; highest[i] = term[i]; led[i] = false
        fi;
#endif
        sealed = false; had = false; promised = 0
        }
    od
}

init {
    byte i;
    atomic {
        role[0] = LEADER; has[0] = true;
        for (i : 0 .. N - 1) { run member(i) }
    }
}

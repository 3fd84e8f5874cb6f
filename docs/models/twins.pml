/*
 * Two processes under one sequencer's ID (journal/015), around the small Raft of rejoin.pml. docs/models/check runs it.
 *
 * Processes 0 and 1 are ordinary members. Process 2 leads at first. Process 3 is its replacement, with an empty disk,
 * although 2 goes on running. Anybody may find either twin at that ID's address, at any time, and anybody may restart.
 * The property is the same: no term has two leaders, and none lacks a committed entry.
 *
 * Each of these removes one rule, and Spin then finds a violation:
 *   -DNO_SHUTTING_OUT   votes and appends pass between any lives
 *   -DNO_AGREEMENT      a survey counts peers that know other lives
 *   -DNOT_ON_DISK       a restart forgets the lives of others
 *   -DRESUME_ANEW       a restart on the same boot, which needs no survey, begins a new life
 */
#ifndef RESTARTS
#define RESTARTS 2
#endif
#define TERMS 3
#define LAST_LIFE_OUTBID 3
#define IS_TWIN(i) ((i) >= 2)
#define ID(i) (IS_TWIN(i) -> 2 : (i))
#define ID_BIT(i) (1 << ID(i))
#define LIFE(i, id) life[3 * (i) + (id)]
#define OWN(i) LIFE(i, ID(i))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

byte term[4] = 1;
bool voted[4] = true;
bool has[4];

byte life[12] = 2;      /* for each process and ID, the highest heard of; a twin's own have the parity of its number */
byte role[4];
bool surveyed[4] = true;
bool floor[4];
byte heard[4];
byte highest[4];

bool committed, emptyLeader;
byte ledTerms = 2;
byte restarts;

#ifdef NO_SHUTTING_OUT
#define PRESENT(i, j) true
#else
#define PRESENT(i, j) (LIFE(i, ID(j)) == OWN(j) && LIFE(j, ID(i)) == OWN(i))
#endif

#ifdef NO_AGREEMENT
#define AGREE(i, j) true
#else
#define AGREE(i, j) (LIFE(i, 0) == LIFE(j, 0) && LIFE(i, 1) == LIFE(j, 1) && LIFE(i, 2) == LIFE(j, 2))
#endif

#ifdef NOT_ON_DISK
#define FORGET LIFE(i, NEXT) = 0; LIFE(i, LAST) = 0
#else
#define FORGET skip
#endif

#ifdef RESUME_ANEW
#define RESUME OWN(i) = OWN(i) + 2
#else
#define RESUME skip
#endif

inline surveyAfresh(i) {
    heard[i] = ID_BIT(i); highest[i] = term[i]; floor[i] = false
}

inline start(i) {
    role[i] = FOLLOWER; surveyed[i] = false; surveyAfresh(i)
}

#define PEER(j) (ID(i) != ID(j))
#define NEXT ((ID(i) + 1) % 3)
#define LAST ((ID(i) + 2) % 3)
#define NEWS(j, id) (LIFE(j, id) > LIFE(i, id))

/* What process i does about process j. With three members one vote or acknowledgement completes a majority. */
#define MEET(j) \
    :: d_step { PEER(j) && (NEWS(j, NEXT) || NEWS(j, LAST)) -> /* learn lives */ \
        LIFE(i, NEXT) = MAX(LIFE(i, NEXT), LIFE(j, NEXT)); LIFE(i, LAST) = MAX(LIFE(i, LAST), LIFE(j, LAST)); \
        if :: !surveyed[i] -> surveyAfresh(i) :: else fi } \
    :: d_step { PEER(j) && NEWS(j, ID(i)) && LIFE(j, ID(i)) <= LAST_LIFE_OUTBID -> /* be outbid, and outbid */ \
        OWN(i) = LIFE(j, ID(i)) + ((LIFE(j, ID(i)) + i) % 2 -> 1 : 2); start(i) } \
    :: d_step { PEER(j) && !surveyed[i] && !(heard[i] & ID_BIT(j)) && AGREE(i, j) -> /* survey */ \
        heard[i] = heard[i] | ID_BIT(j); floor[i] = floor[i] || has[j]; \
        highest[i] = MAX(highest[i], term[j]) } \
    :: d_step { PEER(j) && PRESENT(i, j) && surveyed[i] && role[j] == LEADER && term[j] >= term[i] -> /* append */ \
        voted[i] = voted[i] && term[j] == term[i]; term[i] = term[j]; role[i] = FOLLOWER; \
        has[i] = has[j]; floor[i] = false; committed = committed || term[i] == 1; \
        assert(!committed || !emptyLeader) } \
    :: d_step { PEER(j) && PRESENT(i, j) && surveyed[i] && role[j] == CANDIDATE \
            && (term[j] > term[i] || (term[j] == term[i] && !voted[i])) && (has[j] || !(has[i] || floor[i])) -> /* vote */ \
        term[i] = term[j]; voted[i] = true; role[i] = FOLLOWER; role[j] = LEADER; \
        assert(!(ledTerms & 1 << term[j])); ledTerms = ledTerms | 1 << term[j]; \
        emptyLeader = emptyLeader || !has[j]; assert(!committed || !emptyLeader) }

proctype process(byte i) {
end:
    do
    MEET(0) MEET(1) MEET(2) MEET(3)
    :: d_step { !surveyed[i] && heard[i] == 7 ->
        term[i] = highest[i]; voted[i] = true; surveyed[i] = true; floor[i] = floor[i] && !has[i];
        heard[i] = 0; highest[i] = 0 }
    :: d_step { surveyed[i] && !floor[i] && role[i] != LEADER && term[i] < TERMS -> /* stand */
        term[i]++; voted[i] = true; role[i] = CANDIDATE }
    :: d_step { restarts < RESTARTS -> restarts++; OWN(i) = OWN(i) + 2; FORGET; start(i) }
    :: d_step { restarts < RESTARTS && surveyed[i] && !floor[i] -> restarts++; RESUME; role[i] = FOLLOWER; voted[i] = true }
    od
}

init {
    atomic {
        role[2] = LEADER; has[2] = true;
        OWN(3) = 1; voted[3] = false; start(3); /* Its clock is behind. */
        run process(0); run process(1); run process(2); run process(3)
    }
}

/*
 * Two sites and an arbiter as one Raft group (journal/910). docs/models/check runs it.
 *
 * Each site has two voters here, and the arbiter is the fifth. At first any majority may elect at any time, and any message may come late
 * or never, which covers pauses and cuts that pass. Then one place or one link is lost for good. From there on an election is held only
 * if no leader has a majority, and one more order is sent. The rejoin guard and changes of members have models of their own.
 * The properties:
 *   1. Whatever any site confirms continues all that any site has confirmed.
 *   2. What a site confirms is on a disk outside it.
 *   3. After the loss, the last order is confirmed with no operator.
 *
 * Each of these removes one rule, and Spin then finds a violation:
 *   -DSITE_COMMITS          a site commits what all its own voters have (1, 2)
 *   -DARBITER_KEEPS_NO_LOG  the arbiter counts towards a commit, but votes for any log (1)
 *   -DARBITER_NEVER_STANDS  only a site's voters are elected, although the arbiter may have the only complete log (3)
 *   -DARBITER_KEEPS_LEAD    the arbiter, which takes no input, does not hand over (3)
 *   -DOLD_WITNESSES_AGREE   new witnesses count only once the old ones have certified the change (3)
 */
#ifndef TERMS
#define TERMS 2
#endif
#define ORDERS 2
#define N 5
#define ARBITER 4
#define NOWHERE 3
#define PLACE(i) ((i) / 2)
#define IN(set, i) ((set) >> (i) & 1)
#define COUNT(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4))

/* Entries form a tree, and a log is the last entry that it holds. Entry 0 founds the venue, with its witnesses at site 0. */
#define ENTRIES 14
byte made;
short ancestors[ENTRIES] = 1;           /* as a set, with the entry itself */
byte termOf[ENTRIES];
byte witnesses[ENTRIES];                /* their site, after the entry */
#define HOLDS(end, e) IN(ancestors[end], e)
#define ATLEAST(a, b) (termOf[a] > termOf[b] || (termOf[a] == termOf[b] && (a) >= (b)))

byte log[N];
byte term[N] = 1;
byte leaders = 1;                       /* those who believe that they lead, as a set */
byte confirmed;
byte certifiers;                        /* the site of the witnesses as of that entry */
byte orders;
byte lastOrder;                         /* the entry with the order that is sent after the loss, or 0 */

bool calm;
byte lost = NOWHERE;
byte cutOff = NOWHERE;                  /* the one place that the cut link does not touch */
#define REACHES(p, q) ((p) != lost && (q) != lost && ((p) == (q) || cutOff == NOWHERE || (p) == cutOff || (q) == cutOff))
#define HEARS(i, j) REACHES(PLACE(i), PLACE(j))
#define EACH(test, i) (test(i, 0) | test(i, 1) << 1 | test(i, 2) << 2 | test(i, 3) << 3 | test(i, 4) << 4)

#define FOLLOWS(i, j) (HEARS(i, j) && term[j] <= term[i])
#define WORKS(i) (IN(leaders, i) && COUNT(EACH(FOLLOWS, i)) >= 3)
#define LED (WORKS(0) || WORKS(1) || WORKS(2) || WORKS(3) || WORKS(4))
#define STORES(i, j) (term[j] == term[i] && log[j] == log[i])
#define TAKES_INPUT(i) (IN(leaders, i) && (i) != ARBITER && PLACE(i) != lost)

#ifdef ARBITER_KEEPS_NO_LOG
#define WOULD_VOTE(i, j) (HEARS(i, j) && ((j) == ARBITER || ATLEAST(log[i], log[j])))
#else
#define WOULD_VOTE(i, j) (HEARS(i, j) && ATLEAST(log[i], log[j]))
#endif

#ifdef ARBITER_NEVER_STANDS
#define MAY_STAND(i) ((i) != ARBITER)
#else
#define MAY_STAND(i) true
#endif

#ifdef SITE_COMMITS
#define COMMITTED(i) (COUNT(EACH(STORES, i)) >= 3 || (STORES(i, PLACE(i) * 2) && STORES(i, PLACE(i) * 2 + 1)))
#else
#define COMMITTED(i) (COUNT(EACH(STORES, i)) >= 3)
#endif

#ifdef OLD_WITNESSES_AGREE
#define CERTIFIED(i) (REACHES(PLACE(i), certifiers) && REACHES(PLACE(i), witnesses[log[i]]))
#else
#define CERTIFIED(i) REACHES(PLACE(i), witnesses[log[i]])
#endif

#ifdef ARBITER_KEEPS_LEAD
#define HANDS_OVER(j) false
#else
#define HANDS_OVER(j) (WORKS(ARBITER) && (j) != ARBITER && HEARS(ARBITER, j) && STORES(ARBITER, j))
#endif

/* Used within one step, and cleared at its end. */
byte k, set, newest;

inline append(i) {
    made++;
    ancestors[made] = ancestors[log[i]] | 1 << made;
    termOf[made] = term[i];
    witnesses[made] = witnesses[log[i]];
    log[i] = made
}

/* A candidate that is behind in its term is refused and tries again, so only the attempt that wins is a step. */
inline elect(i, voters) {
    d_step {
        set = voters;
        for (k : 0 .. N - 1) {
            if :: IN(set, k) && term[k] > newest -> newest = term[k] :: else fi
        }
        for (k : 0 .. N - 1) {
            if :: IN(set, k) -> term[k] = newest + 1 :: else fi
        }
        leaders = leaders & ~set | 1 << i;
        append(i);
        k = 0; set = 0; newest = 0
    }
}

#define EARLY(j) (term[j] < TERMS)
#define MAY_WIN(i, a, b) (!calm && MAY_STAND(i) && !IN(leaders, i) && (i) != (a) && (i) != (b) \
        && EARLY(i) && EARLY(a) && EARLY(b) && WOULD_VOTE(i, a) && WOULD_VOTE(i, b))
#define EARLY_ELECTION(i, a, b) atomic { MAY_WIN(i, a, b) -> elect(i, 1 << (i) | 1 << (a) | 1 << (b)) }
#define FEED(i, j) d_step { IN(leaders, i) && FOLLOWS(i, j) && !STORES(i, j) -> \
        term[j] = term[i]; log[j] = log[i]; leaders = leaders & ~(1 << (j)) }

active [N] proctype voter() {
end:
    do
    :: EARLY_ELECTION(_pid, _pid ^ (_pid != ARBITER), ARBITER)
    :: EARLY_ELECTION(_pid, _pid ^ (_pid != ARBITER), (_pid + 2) % 4)
    :: EARLY_ELECTION(_pid, (_pid + 2) % 4, ARBITER)
    :: EARLY_ELECTION(_pid, 0, 1)
    :: EARLY_ELECTION(_pid, 2, 3)
    :: EARLY_ELECTION(_pid, 1, 3)
    :: atomic { calm && MAY_STAND(_pid) && (!LED || HANDS_OVER(_pid)) && COUNT(EACH(WOULD_VOTE, _pid)) >= 3 ->
            elect(_pid, EACH(WOULD_VOTE, _pid)); lastOrder = 0 }
    :: FEED(_pid, 0) :: FEED(_pid, 1) :: FEED(_pid, 2) :: FEED(_pid, 3) :: FEED(_pid, 4)
    :: d_step { !calm && TAKES_INPUT(_pid) && orders < ORDERS -> orders++; append(_pid) }
    :: d_step { calm && TAKES_INPUT(_pid) && WORKS(_pid) && termOf[lastOrder] < term[_pid] -> append(_pid); lastOrder = made }
    :: d_step { TAKES_INPUT(_pid) && witnesses[log[_pid]] != PLACE(_pid) -> append(_pid); witnesses[made] = PLACE(_pid) }
    :: d_step { TAKES_INPUT(_pid) && COMMITTED(_pid) && CERTIFIED(_pid) && !HOLDS(confirmed, log[_pid]) ->
            assert(HOLDS(log[_pid], confirmed));
            assert((EACH(STORES, _pid) & ~(3 << PLACE(_pid) * 2)) != 0);
            confirmed = log[_pid];
            certifiers = witnesses[confirmed] }
    od
}

init {
    atomic {
        if :: lost = 0 :: lost = 1 :: lost = 2 :: cutOff = 0 :: cutOff = 1 :: cutOff = 2 fi;
        calm = true
    };
    timeout -> assert(lastOrder != 0 && HOLDS(confirmed, lastOrder))
}

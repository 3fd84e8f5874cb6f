/*
 * What a promotion keeps, and who can still confirm orders meanwhile (journal/1600 and 1601). docs/models/check runs it.
 *
 * East leads, and a log is its length. Each site has three voters, and -DN=7 adds an arbiter. A stream follows its log, and a power cut
 * may take any of it. West is promoted with the nodes that happen to be within reach. Each is fenced, and then each is asked for its end,
 * one step at a time, while east may reach anybody at any moment. The property:
 *   If east cannot make a majority without the nodes within reach, the promotion keeps every record that is ever confirmed in east's history.
 *
 * Each of these removes one rule, and Spin then finds a violation:
 *   -DSTREAMS_ONLY     a node's end is that of its stream, and not of its log
 *   -DNO_FENCE         a node goes on acknowledging east's entries after it has been asked
 *   -DFENCE_IN_MEMORY  a restart lowers the fence
 *   -DSITE_COMMITS     east commits what most of its own voters have
 *   -DANY_REACH        the property is asked for although east has a majority of its own. No rule can give that
 */
#ifndef N
#define N 6
#endif
#ifndef RECORDS
#define RECORDS 2
#endif
#define AT_EAST(i) ((i) < 3)

byte logs[N], streams[N];
bool fenced[N];
byte confirmed, kept, reached, asked;
bool covers, promoted;
byte i, count;

inline confirm() {
    count = 0;
    for (i : 0 .. N - 1) {
#ifdef SITE_COMMITS
        count = count + (logs[i] > confirmed && AT_EAST(i) -> 2 : 0)
#else
        count = count + (logs[i] > confirmed)
#endif
    }
    if :: 2 * count > N -> confirmed++ :: else fi
}

inline happen() {
    select(i : 0 .. N - 1);
    if
    :: logs[i] < RECORDS && !fenced[i] -> logs[i]++
    :: streams[i] < logs[i] && streams[i] < confirmed -> streams[i]++
    :: streams[i] = 0;
#ifdef FENCE_IN_MEMORY
        fenced[i] = false
#endif
    fi
}

/* The first N steps raise the fences, and the next N ask. */
inline promoteOneStep() {
    i = asked % N;
    if
    :: (reached >> i & 1) && asked < N ->
#ifdef NO_FENCE
        skip
#else
        fenced[i] = true
#endif
    :: (reached >> i & 1) && asked >= N ->
#ifdef STREAMS_ONLY
        kept = (streams[i] > kept -> streams[i] : kept)
#else
        kept = (logs[i] > kept -> logs[i] : kept)
#endif
    :: else
    fi;
    asked++;
    promoted = asked == 2 * N
}

init {
    atomic {
        /* Two of west's sequencers are always within reach. Its third, the arbiter and one of east's may be. */
        reached = 24;
        if :: reached = reached | 32 :: skip fi;
        if :: reached = reached | 64 :: skip fi;
        if :: reached = reached | 4 :: skip fi;
        for (i : 0 .. N - 1) { count = count + (reached >> i & 1) }
#ifdef ANY_REACH
        covers = true;
#else
        covers = 2 * count >= N;
#endif
        i = 0; count = 0
    }
    do
    :: atomic { happen(); i = 0 }
    :: atomic { confirm(); i = 0; count = 0; assert(!promoted || !covers || confirmed <= kept) }
    :: atomic { !promoted -> promoteOneStep(); i = 0 }
    od
}

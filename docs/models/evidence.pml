/*
 * What shows, at a start with no leader, that acknowledged records are gone (journal/765). docs/models/check runs it.
 *
 * A log is its length. Three members write, mark and acknowledge, and a relay passes on what a majority has acknowledged. Then all
 * stop, and any disks are damaged, wiped or replaced by earlier copies. The properties:
 *   1. The venue starts by itself only with every record that the relay passed on, unless the operator restored every member.
 *   2. It does start by itself after a mere power cut.
 *
 * Each of these removes one rule, and Spin then finds a violation of 1:
 *   -DLATE_MARK        the mark reaches the disk only some time after the acknowledgement
 *   -DERASED_IS_EMPTY  a mark that has been zeroed claims nothing
 *   -DNO_DOUBT         a relay that may have forgotten records vouches for copies
 * -DSNAPSHOTS adds old disks that do not look like copies. That violates 1, and with -DALWAYS_ASK, the only rule left, it violates 2.
 */
#define N 3
#define RECORDS 3
#define ALL_RESTORED (copied[0] && copied[1] && copied[2])

byte log[N], acknowledged[N], mark[N];
bool copied[N], lost[N];
byte passedOn, stream;
bool doubt, harmed;
byte i, n, best, intact, originals;

inline trade() {
    select(i : 0 .. N - 1);
    if
    :: log[i] < RECORDS -> log[i]++
    :: mark[i] = log[i]
#ifdef LATE_MARK
    :: acknowledged[i] = log[i]
#endif
    :: acknowledged[i] < mark[i] -> acknowledged[i] = mark[i]
    :: (acknowledged[0] > passedOn) + (acknowledged[1] > passedOn) + (acknowledged[2] > passedOn) >= 2 -> passedOn++
    fi;
    i = 0
}

inline harm() {
    select(n : 0 .. log[i]);
    harmed = true;
    log[i] = n;
    if
    :: skip
    :: log[i] = 0; lost[i] = true
    :: mark[i] = n; copied[i] = true
#ifdef ERASED_IS_EMPTY
    :: mark[i] = 0
#else
    :: mark[i] = 255
#endif
#ifdef SNAPSHOTS
    :: mark[i] = n
#endif
    fi
}

active proctype cluster() {
    bool starts;
    do :: atomic { trade() } :: break od;
    atomic {
        for (i : 0 .. N - 1) {
            if :: harm() :: skip fi;
            lost[i] = lost[i] || log[i] < mark[i];
            best = (log[i] > best -> log[i] : best);
            intact = intact + !lost[i];
            originals = originals + (!lost[i] && !copied[i])
        }
        if :: stream = passedOn :: select(stream : 0 .. passedOn); doubt = true fi;
#ifdef NO_DOUBT
        doubt = false;
#endif
        starts = intact >= 2 && stream <= best && !(originals < 2 && !ALL_RESTORED && doubt);
#ifdef ALWAYS_ASK
        starts = starts && !doubt;
#endif
        assert(!starts || best >= passedOn || ALL_RESTORED);
        assert(starts || harmed)
    }
}

/*
 * What nodes other than its own relays can tell sequencers that start on old disks (journal/932). docs/models/check runs it.
 *
 * A log is its length. The venue trades at east, and may move to west by adding west's voters and then removing east's. East's relay,
 * a replica, the backup and west's relay each follow at their own pace. Then east's sequencers start on disks of any earlier moment,
 * and east's relay may have gone back too. Each of the other three may be out of reach. The model ends with the election, and so leaves out
 * what a leader does about a later word. The properties:
 *   1. East starts by itself only if nobody within reach has a record that its log lacks.
 *   2. East puts back its relay's records only if west could not have committed the last of them without east.
 *   3. East does start by itself after a mere power cut, whoever is out of reach.
 *
 * Each of these removes one rule, and Spin then finds a violation:
 *   -DRELAYS_ONLY       replicas and the backup do not say what they have seen (1)
 *   -DNO_PATIENCE       the sequencers decide before west's relay has had time to answer (1)
 *   -DVOTERS_IN_MEMORY  a relay that restarts has forgotten the voters (2)
 *   -DONLY_A_FULL_MOVE  a put-back is refused only once the relay names no voter at east (2)
 *   -DWAIT_FOR_ALL      the sequencers wait for whoever is out of reach (3)
 */
#define RECORDS 4
#define EAST 0
#define BOTH 1
#define WEST 2
#define REPLICA 0
#define BACKUP 1
#define STANDBY 2

byte committed, voters[RECORDS + 1];
byte relay, named, seen[3];
byte i;

inline trade() {
    if
    :: committed < RECORDS -> committed++; voters[committed] = voters[committed - 1]
    :: committed < RECORDS && voters[committed] < WEST -> committed++; voters[committed] = voters[committed - 1] + 1
    /* A status comes after the blocks, so the relay's list can be one change behind. */
    :: relay < committed && voters[relay + 1] <= named + 1 -> relay++
    :: named = voters[relay]
    :: select(i : 0 .. 2); seen[i] = (seen[i] < committed -> seen[i] + 1 : seen[i]); i = 0
    fi
}

active proctype venue() {
    byte log, known, heard;
    bool wentBack, anySilent, starts, putsBack;
    do :: atomic { trade() } :: break od;
    atomic {
        select(log : 0 .. committed);
        wentBack = log < committed;
        if :: relay > log -> relay = log; named = voters[log] :: skip fi;
#ifdef VOTERS_IN_MEMORY
        if :: named = EAST :: skip fi;
#endif
        known = relay;
        heard = relay;
        for (i : 0 .. 2) {
            if
            :: anySilent = true
            :: known = (seen[i] > known -> seen[i] : known);
               if
               :: heard = (seen[i] > heard -> seen[i] : heard)
#ifdef RELAYS_ONLY
               :: i != STANDBY
#endif
#ifdef NO_PATIENCE
               :: i == STANDBY
#endif
               fi
            fi
        }
        starts = heard <= log;
#ifdef WAIT_FOR_ALL
        starts = starts && !anySilent;
#endif
#ifdef ONLY_A_FULL_MOVE
        putsBack = relay > log && named != WEST;
#else
        putsBack = relay > log && named == EAST;
#endif
        /* A log that knows of west's voters needs their answers, by the rules of rejoin.pml. */
        if
        :: voters[log] == EAST ->
            assert(!starts || known <= log);
            assert(!putsBack || voters[relay] != WEST);
            assert(starts || wentBack)
        :: else
        fi
    }
}

/*
 * Two branches of one history that share their terms and indices (journal/765). docs/models/check runs it.
 *
 * The branches part after `fork` entries, and from there on their entries have different stamps. A follower and a relay hold the
 * first entries of either. The properties:
 *   1. The follower applies only the venue's entries.
 *   2. A relay that hears the sequencers serves only the venue's.
 *   3. Neither refuses what is the venue's.
 *
 * -DNO_STAMP has a probe match by term and index alone, and Spin then finds a violation of 1.
 * -DCUT_OFF_TOO asks 2 of a relay that is cut off as well. That fails, and with -DFALLS_SILENT, its only other choice, 3 does.
 */
#define ENTRIES 4
#define STAMP(other, index) ((other) && (index) > fork -> ENTRIES + (index) : (index))

active proctype cluster() {
    byte fork, held, i;
    bool other, cutOff, accepts, serves;
    select(fork : 0 .. ENTRIES);
    select(held : 0 .. ENTRIES);
    if :: other = true :: skip fi;
    if :: cutOff = true :: skip fi;

    accepts = STAMP(other, held) == STAMP(false, held);
#ifdef NO_STAMP
    accepts = true;
#endif
    serves = cutOff || !other || held <= fork;
#ifdef FALLS_SILENT
    serves = serves && !cutOff;
#endif
#ifdef CUT_OFF_TOO
    cutOff = false;
#endif
    for (i : 1 .. held) {
        assert(!accepts || STAMP(other, i) == i);
        assert(!serves || cutOff || STAMP(other, i) == i)
    }
    assert(other || (accepts && serves))
}

/*
 * A node's own messages across a put-back or a promotion (journal/bugs/X10). docs/models/check runs it.
 *
 * A submitter sends each batch until it hears of the commit. At any time the sequencers may have only a checkpoint and the blocks left.
 * The property: the stream has each message once, and in order.
 *
 * With -DNO_ORIGINS the blocks do not name their batches, and Spin finds a violation.
 */
#define BATCHES 4

byte heard, next = 1;           /* the submitter */
byte byId, byOrigin;            /* the sequencers' highest batch numbers */
byte savedById, savedByOrigin;  /* the checkpoint */
byte inStream;

active proctype cluster() {
    do
    :: atomic {
        next <= BATCHES ->
        if
        :: next > byId && next > byOrigin -> assert(next == inStream + 1); inStream = next; byOrigin = next
        :: else -> assert(next <= inStream)
        fi;
        byId = (next > byId -> next : byId);
        next++
    }
    :: heard = next - 1
    :: atomic { savedById = byId; savedByOrigin = byOrigin }
    :: atomic {
        byId = savedById;
#ifdef NO_ORIGINS
        byOrigin = savedByOrigin;
#else
        byOrigin = inStream;
#endif
        next = heard + 1
    }
    od
}

package meridian.sequencer.raft.engine;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import meridian.sequencer.rejoin.Membership;

/** Counts majorities of one {@link Membership} without allocating. While the members change, it takes one of each set. */
final class Quorum {
    private final Membership members;
    private final int[] voters;
    private final int[] outgoing;
    private final BitSet voterIds = new BitSet();
    private final BitSet memberIds = new BitSet();

    Quorum(Membership members) {
        this.members = members;
        voters = toArray(members.voters());
        outgoing = toArray(members.outgoing());
        members.voters().forEach(voterIds::set);
        members.everybody().forEach(memberIds::set);
    }

    Membership members() {
        return members;
    }

    boolean isChanging() {
        return outgoing.length > 0;
    }

    /** One that is leaving is a member, but no longer a voter in this sense. */
    boolean isVoter(int id) {
        return voterIds.get(id);
    }

    boolean isMember(int id) {
        return memberIds.get(id);
    }

    boolean isMajority(BitSet ids) {
        return reached(id -> ids.get(id) ? 1 : 0) == 1;
    }

    /** The greatest value that a majority has reached. */
    long reached(IntToLongFunction valueOf) {
        long value = reachedByVoters(valueOf);
        return isChanging() ? Math.min(value, reachedBy(outgoing, valueOf)) : value;
    }

    /** The same among those who stay. */
    long reachedByVoters(IntToLongFunction valueOf) {
        return reachedBy(voters, valueOf);
    }

    private static long reachedBy(int[] ids, IntToLongFunction valueOf) {
        long best = Long.MIN_VALUE;
        for (int id : ids) {
            long value = valueOf.applyAsLong(id);
            if (value > best && 2 * countReaching(value, ids, valueOf) > ids.length) {
                best = value;
            }
        }
        return best;
    }

    private static int countReaching(long value, int[] ids, IntToLongFunction valueOf) {
        int count = 0;
        for (int id : ids) {
            count += valueOf.applyAsLong(id) >= value ? 1 : 0;
        }
        return count;
    }

    private static int[] toArray(List<Integer> ids) {
        return ids.stream().mapToInt(Integer::intValue).toArray();
    }
}

package meridian.sequencer.rejoin;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The node IDs of the voters, ascending.
 *
 * @param outgoing while the membership changes, the old voters, whose majority is needed too; otherwise empty
 */
public record Membership(List<Integer> voters, List<Integer> outgoing) {
    public static final Membership UNKNOWN = of(List.of());

    public Membership {
        voters = voters.stream().sorted().toList();
        outgoing = outgoing.stream().sorted().toList();
    }

    public static Membership of(Collection<Integer> voters) {
        return new Membership(List.copyOf(voters), List.of());
    }

    public boolean isChanging() {
        return !outgoing.isEmpty();
    }

    public boolean contains(int id) {
        return voters.contains(id) || outgoing.contains(id);
    }

    public List<Integer> everybody() {
        return Stream.concat(voters.stream(), outgoing.stream()).distinct().toList();
    }

    public boolean isMajority(Collection<Integer> ids) {
        return 2 * count(voters, ids) > voters.size() && (!isChanging() || 2 * count(outgoing, ids) > outgoing.size());
    }

    /** Whether no majority can do without one of these. */
    public boolean meetsEveryMajority(Collection<Integer> ids) {
        return 2 * count(voters, ids) >= voters.size() && 2 * count(outgoing, ids) >= outgoing.size();
    }

    private static long count(List<Integer> members, Collection<Integer> ids) {
        return members.stream().filter(ids::contains).count();
    }

    public int encodedBytes() {
        return (2 + voters.size() + outgoing.size()) * Short.BYTES;
    }

    public void encode(ByteBuffer out) {
        for (List<Integer> ids : List.of(voters, outgoing)) {
            out.putShort((short) ids.size());
            ids.forEach(id -> out.putShort(id.shortValue()));
        }
    }

    public static Membership decode(ByteBuffer in) {
        return new Membership(decodeIds(in), decodeIds(in));
    }

    private static List<Integer> decodeIds(ByteBuffer in) {
        List<Integer> ids = new ArrayList<>();
        for (int left = in.getShort(); left > 0; left--) {
            ids.add((int) in.getShort());
        }
        return ids;
    }
}

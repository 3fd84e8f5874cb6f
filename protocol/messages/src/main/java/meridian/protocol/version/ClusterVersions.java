package meridian.protocol.version;

import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The cluster versions that one binary has. It keeps every earlier one, since history must replay as it happened. */
public final class ClusterVersions {
    /** Earlier releases had none. */
    public static final int FIRST = 3;

    /** What a {@code SetVersion} names to go back to the first version, once its sender has made sure that no safeguard ends unseen. */
    public static final int FIRST_ONCE_CHECKED = 10_000 + FIRST;

    /** The block length of a message that a version lacks. */
    public static final int ABSENT = -1;

    /** The block length of a message of which a version has every field that this binary knows. */
    public static final int WHOLE = Integer.MAX_VALUE;

    private final List<ClusterVersion> versions;

    public ClusterVersions(ClusterVersion... versions) {
        this.versions = List.of(versions);
        if (!IntStream.range(0, versions.length).allMatch(index -> versions[index].number() == FIRST + index)) {
            throw new IllegalArgumentException("cluster versions run from " + FIRST + " without a gap");
        }
    }

    public int newest() {
        return FIRST + versions.size() - 1;
    }

    /** @throws IllegalStateException unless this binary has the version in which something was written */
    public void require(int version, String what) {
        if (version < FIRST || version > newest()) {
            throw new IllegalStateException(what + " is of cluster version " + version
                    + ", and this binary has versions " + FIRST + " to " + newest());
        }
    }

    public int newestRules(int version) {
        return versions.get(version - FIRST).newestRules();
    }

    /** How much of a message's block the version has, or {@link #ABSENT} or {@link #WHOLE}. */
    public int blockLength(int version, int templateId) {
        for (ClusterVersion later : after(version)) {
            if (later.newMessages().contains(templateId)) {
                return ABSENT;
            }
            if (later.earlierLengths().containsKey(templateId)) {
                return later.earlierLengths().get(templateId);
            }
        }
        return WHOLE;
    }

    /**
     * For a message that every node must make alike, whichever release it runs. Gives one that has just been encoded the header and the
     * fields of that version, and returns its length.
     */
    public int cutTo(int version, MessageEncoderFlyweight message) {
        int blockLength = Math.min(message.sbeBlockLength(), blockLength(version, message.sbeTemplateId()));
        new MessageHeaderEncoder()
                .wrap(message.buffer(), message.offset() - MessageHeaderEncoder.ENCODED_LENGTH)
                .blockLength(blockLength)
                .version(version);
        return MessageHeaderEncoder.ENCODED_LENGTH + blockLength;
    }

    /** @param name of a table, or of a column as {@code table.column} */
    public boolean hasState(int version, String name) {
        return after(version).stream().noneMatch(later -> later.newState().contains(name));
    }

    private List<ClusterVersion> after(int version) {
        return versions.subList(version - FIRST + 1, versions.size());
    }
}

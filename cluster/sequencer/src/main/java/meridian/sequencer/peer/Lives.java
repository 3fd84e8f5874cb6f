package meridian.sequencer.peer;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Which process stands for each sequencer, as far as one member knows. A <em>life</em> is a number that a process picks
 * for itself, and the highest that has been found at a sequencer's address shuts out the rest. So a machine that was
 * replaced and comes back cannot speak beside its replacement. See {@code journal/015}.
 */
public record Lives(Map<Integer, Long> byId) {
    public static final long NO_LIFE = 0;
    public static final Lives UNKNOWN = new Lives(Map.of());

    public Lives {
        byId = Map.copyOf(byId);
    }

    public long of(int id) {
        return byId.getOrDefault(id, NO_LIFE);
    }

    public Lives with(int id, long life) {
        Map<Integer, Long> changed = new HashMap<>(byId);
        changed.put(id, life);
        return new Lives(changed);
    }

    public int encodedBytes() {
        return Short.BYTES + byId.size() * (Short.BYTES + Long.BYTES);
    }

    public ByteBuffer encode(ByteBuffer out) {
        out.putShort((short) byId.size());
        byId.keySet().stream()
                .sorted()
                .forEach(id -> out.putShort(id.shortValue()).putLong(of(id)));
        return out;
    }

    /** Takes as much as there is. */
    public static Lives decode(ByteBuffer in) {
        Map<Integer, Long> byId = new HashMap<>();
        int count = in.remaining() < Short.BYTES ? 0 : in.getShort();
        for (; count > 0 && in.remaining() >= Short.BYTES + Long.BYTES; count--) {
            byId.put((int) in.getShort(), in.getLong());
        }
        return new Lives(byId);
    }
}

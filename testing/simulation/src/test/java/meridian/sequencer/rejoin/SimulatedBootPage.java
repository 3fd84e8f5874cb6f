package meridian.sequencer.rejoin;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.agrona.concurrent.UnsafeBuffer;

/** The page of shared memory behind a {@link BootMemory}, for one boot of a simulated machine. The seal on the disk is a number. */
public final class SimulatedBootPage {
    private static final int SEAL = 0;
    private static final int LIFE = 8;

    private final UnsafeBuffer words = new UnsafeBuffer(ByteBuffer.allocate(32));

    public BootMemory open(long sealOnDisk) {
        return new BootMemory(words, Optional.empty(), sealOnDisk != 0 && words.getLong(SEAL) == sealOnDisk);
    }

    public void seal(long life, long sealOnDisk) {
        words.putLong(LIFE, life);
        words.putLong(SEAL, sealOnDisk);
    }
}

package meridian.platform.net;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.zip.CRC32C;

/**
 * The checksum of one link's batches, which a slow client can keep waiting for seconds. It is made as each packet is copied in,
 * and lies behind the batch's last byte, where it is not sent.
 */
final class BatchSeal {
    static final int BYTES = Integer.BYTES;

    private static final System.Logger LOG = System.getLogger(BatchSeal.class.getName());

    private final CRC32C filling = new CRC32C();
    private final CRC32C checking;

    /** @param checking shared by the links of one thread */
    BatchSeal(CRC32C checking) {
        this.checking = checking;
    }

    /** Takes in what has been written to the batch from this index on. */
    void cover(ByteBuf batch, int from) {
        filling.update(batch.internalNioBuffer(from, batch.writerIndex() - from));
    }

    void putOn(ByteBuf batch) {
        batch.setInt(batch.writerIndex(), (int) filling.getValue());
        filling.reset();
    }

    /** Call it before each attempt to write any of the batch. */
    void check(ByteBuf batch) throws IOException {
        checking.reset();
        checking.update(batch.internalNioBuffer(0, batch.writerIndex()));
        if ((int) checking.getValue() != batch.getInt(batch.writerIndex())) {
            String reason = "bytes changed in memory while they waited for a socket";
            LOG.log(System.Logger.Level.WARNING, reason);
            throw new IOException(reason);
        }
    }
}

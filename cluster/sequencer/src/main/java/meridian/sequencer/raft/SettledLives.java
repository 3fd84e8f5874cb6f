package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import meridian.platform.Node;
import meridian.platform.disk.SharedDisk;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.peer.Roll;
import meridian.sequencer.rejoin.BootMemory;

/**
 * The lives that this member may report. To name one is to promise that no earlier life will be heard here again, so it
 * must first be on disk, and every request that was let in before it must have left the slow lane.
 */
final class SettledLives {
    private final Node node;
    private final Roll roll;
    private final SlowLane lane;
    private final Runnable beforeSaving;
    private final Path path;
    private volatile Lives settled = Lives.UNKNOWN;
    private Lives settling;

    /** Reminds the roll of what earlier starts knew. Blocks on the disk. */
    SettledLives(Node node, Roll roll, SlowLane lane, Runnable beforeSaving) throws IOException {
        this.beforeSaving = beforeSaving;
        this.node = node;
        this.roll = roll;
        this.lane = lane;
        path = node.config().directory().resolve(BootMemory.LIVES_FILE);
        if (Files.exists(path)) {
            ByteBuffer saved = ByteBuffer.wrap(Files.readAllBytes(path));
            if (saved.remaining() >= Integer.BYTES && saved.getInt() == checksum(saved.array())) {
                roll.learn(Lives.decode(saved));
            } else {
                node.admin().event("damage", 0, path + " fails its checksum; its peers will say what it held");
            }
        }
    }

    /** From any thread. */
    Lives get() {
        return settled;
    }

    /** For the consensus thread. It does something only when a sequencer has started. */
    void follow() {
        Lives lives = roll.lives();
        if (lives != settling) {
            settling = lives;
            lane.add(() -> save(lives), () -> node.halt(path + " cannot be written (is the disk full?)"));
        }
    }

    private void save(Lives lives) throws IOException {
        beforeSaving.run();
        ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + lives.encodedBytes());
        lives.encode(out.position(Integer.BYTES));
        SharedDisk.replace(path, out.putInt(0, checksum(out.array())).array());
        settled = lives;
    }

    private static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}

package meridian.platform.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;
import meridian.platform.Node;
import org.agrona.concurrent.UnsafeBuffer;

/** For each node, so many bytes of shared memory that outlive its process but not a reboot. Behind them, each file names its node's directory. */
public record BootPages(Path memory, String prefix, int bytes) {
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

    /** All 0 if the node has had none since the machine booted. */
    public UnsafeBuffer of(Node node) throws IOException {
        deleteOrphans();
        Path home = node.config().directory().toAbsolutePath();
        String key = Files.readString(BOOT_ID) + node.cluster().name() + " "
                + node.config().id() + " " + home;
        try (FileChannel file = FileChannel.open(
                memory.resolve(prefix + UUID.nameUUIDFromBytes(key.getBytes(UTF_8))),
                Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            file.write(ByteBuffer.wrap(home.toString().getBytes(UTF_8)), bytes);
            return new UnsafeBuffer(file.map(FileChannel.MapMode.READ_WRITE, 0, bytes));
        }
    }

    /** Those whose node's directory has gone. */
    private void deleteOrphans() throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(memory, prefix + "*")) {
            for (Path file : files) {
                try {
                    byte[] all = Files.isRegularFile(file, NOFOLLOW_LINKS) ? Files.readAllBytes(file) : new byte[0];
                    if (all.length > bytes
                            && Files.notExists(Path.of(new String(all, bytes, all.length - bytes, UTF_8)))) {
                        Files.delete(file);
                    }
                } catch (IOException | InvalidPathException anotherUsers) {
                    // It is theirs to delete.
                }
            }
        }
    }
}

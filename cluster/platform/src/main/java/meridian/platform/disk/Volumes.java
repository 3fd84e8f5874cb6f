package meridian.platform.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The serial numbers of the disks under a file. They are no part of a disk's bytes, so a volume that is made from a snapshot has others. */
final class Volumes {
    static final Volumes OF_THIS_MACHINE = new Volumes(Path.of("/sys/dev/block"));

    /** Of virtio, of NVMe, of SCSI, and of an image in a file. */
    private static final List<String> NAMES = List.of("serial", "wwid", "device/wwid", "loop/backing_file");

    private final Path devices;

    Volumes(Path devices) {
        this.devices = devices;
    }

    /** Is empty where Linux does not say, as on a network's file system. */
    Set<String> under(Path file) throws IOException {
        Set<String> serials = new TreeSet<>();
        collect(devices.resolve(numbersOf(file)), serials);
        return serials;
    }

    /** The major and the minor number of its device. */
    static String numbersOf(Path file) throws IOException {
        long device = (Long) Files.getAttribute(file, "unix:dev");
        return ((device >>> 8) & 0xFFF) + ":" + ((device & 0xFF) | ((device >>> 12) & 0xFFF00));
    }

    private static void collect(Path link, Set<String> serials) throws IOException {
        if (!Files.exists(link)) {
            return;
        }
        Path device = link.toRealPath();
        Path disk = Files.exists(device.resolve("partition")) ? device.getParent() : device;
        NAMES.stream().flatMap(name -> read(disk.resolve(name))).findFirst().ifPresent(serials::add);
        Path members = disk.resolve("slaves");
        if (Files.isDirectory(members)) {
            try (Stream<Path> each = Files.list(members)) {
                for (Path member : each.toList()) {
                    collect(member, serials);
                }
            }
        }
    }

    /** Some disks have the file, and refuse to be asked. */
    private static Stream<String> read(Path file) {
        try {
            return Stream.of(Files.readString(file, ISO_8859_1).strip()).filter(serial -> !serial.isEmpty());
        } catch (IOException unnamed) {
            return Stream.empty();
        }
    }
}

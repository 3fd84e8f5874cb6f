package meridian.platform.config;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import meridian.platform.disk.OwnerOnly;
import meridian.platform.disk.SharedDisk;

/** The random number that tells a cluster from every other, as the cluster file and each node's directory hold it. */
public final class ClusterId {
    /** Lets a sequencer's empty disk count as a new one, and not as one that has lost its data. */
    public static final String FOUNDER_FILE = "founder";

    static final String KEY = "cluster_id";

    private static final String OWNER_FILE = "cluster";
    private static final Pattern TEXT = Pattern.compile("\\p{XDigit}{16}");
    private static final Pattern LINE = Pattern.compile("(?m)^\\h*[\"']?" + KEY + "[\"']?\\h*=.*\\R?");
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private ClusterId() {}

    public static long random() {
        return new SecureRandom().nextLong(1, Long.MAX_VALUE);
    }

    public static String text(long id) {
        return HexFormat.of().toHexDigits(id);
    }

    static OptionalLong parse(String text) {
        return TEXT.matcher(text).matches()
                ? OptionalLong.of(HexFormat.fromHexDigitsToLong(text))
                : OptionalLong.empty();
    }

    public static String line(long id) {
        return KEY + " = \"" + text(id) + "\"";
    }

    /** A cluster file's text with this ID in place of any other. Comments and layout stay. */
    public static String putInto(String clusterFile, long id) {
        return line(id) + "\n"
                + LINE.matcher(clusterFile.replace(BYTE_ORDER_MARK, "")).replaceAll("");
    }

    /** Empty if no node has run there, or the file is damaged. */
    public static OptionalLong ownerOf(Path directory) throws IOException {
        return read(directory.resolve(OWNER_FILE));
    }

    /** @throws ConfigException if the directory is another cluster's */
    public static void check(Path directory, long id) throws IOException {
        long owner = ownerOf(directory).orElse(id);
        if (owner != id) {
            throw new ConfigException(directory + " is another cluster's: it belongs to " + text(owner)
                    + ", and the cluster file says " + text(id)
                    + ". Put the right disk or file in place, or move the directory away to start this node empty");
        }
    }

    /** Call after {@link #check}, and before any data is written there. */
    public static void claim(Path directory, long id) throws IOException {
        if (ownerOf(directory).isEmpty()) {
            write(directory.resolve(OWNER_FILE), id);
        }
    }

    /** Only for an ID that has just been made, so that no cluster is founded twice. */
    public static void markFounder(Path directory, long id) throws IOException {
        OwnerOnly.directory(directory);
        write(directory.resolve(FOUNDER_FILE), id);
    }

    public static boolean isFounder(Path directory, long id) throws IOException {
        return read(directory.resolve(FOUNDER_FILE)).equals(OptionalLong.of(id));
    }

    private static OptionalLong read(Path file) throws IOException {
        return Files.exists(file)
                ? parse(Files.readString(file, StandardCharsets.ISO_8859_1).strip())
                : OptionalLong.empty();
    }

    private static void write(Path file, long id) throws IOException {
        SharedDisk.replace(file, (text(id) + "\n").getBytes(StandardCharsets.US_ASCII));
    }
}

package meridian.operator.local;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import meridian.core.rules.RuleVersions;
import meridian.operator.OperatorException;
import meridian.protocol.version.KnownVersions;

/** One binary of Meridian: the class path that a node runs from. */
public record Distribution(List<String> classPath) {
    /** The module that the previous distribution does not contain. */
    private static final String NEWEST_RULES_MODULE = "rules-v2";

    /** The one that this process runs from. */
    public static Distribution current() {
        return new Distribution(Arrays.stream(
                        System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().normalize().toString())
                .toList());
    }

    /** The current one without the code of the newest rule version. */
    public static Distribution previous() {
        return new Distribution(current().classPath.stream()
                .filter(entry -> !holdsNewestRules(Path.of(entry)))
                .toList());
    }

    /** An unpacked release. */
    public static Distribution at(Path directory) {
        try (Stream<Path> jars = Files.list(directory.toAbsolutePath().resolve("lib"))) {
            return new Distribution(jars.map(Path::toString).sorted().toList());
        } catch (IOException e) {
            throw new OperatorException(directory + " is not an unpacked release: it has no lib directory", e);
        }
    }

    /** "current", "previous" or the directory of an unpacked release. */
    public static Distribution named(String name) {
        return switch (name) {
            case "current" -> current();
            case "previous" -> previous();
            default -> at(Path.of(name));
        };
    }

    private static boolean holdsNewestRules(Path entry) {
        return entry.getFileName().toString().startsWith("meridian-" + NEWEST_RULES_MODULE)
                || entry.endsWith(Path.of(NEWEST_RULES_MODULE, "target", "classes"));
    }

    /** Asked of its own classes, without starting a node. */
    public int newestRules() {
        try (URLClassLoader loader = new URLClassLoader(urls(), ClassLoader.getPlatformClassLoader())) {
            return (int) loader.loadClass(RuleVersions.class.getName())
                    .getMethod("newest")
                    .invoke(null);
        } catch (IOException | ReflectiveOperationException e) {
            throw new OperatorException("cannot tell which rules that release has: " + e, e);
        }
    }

    /** Likewise. */
    public int newestClusterVersion() {
        try (URLClassLoader loader = new URLClassLoader(urls(), ClassLoader.getPlatformClassLoader())) {
            Object known = loader.loadClass(KnownVersions.class.getName())
                    .getField("ALL")
                    .get(null);
            return (int) known.getClass().getMethod("newest").invoke(known);
        } catch (IOException | ReflectiveOperationException e) {
            throw new OperatorException(
                    "that release has no cluster version, so it cannot run beside this one: " + e, e);
        }
    }

    private URL[] urls() throws IOException {
        List<URL> urls = new ArrayList<>();
        for (String entry : classPath) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        return urls.toArray(URL[]::new);
    }

    boolean exists() {
        return classPath.stream().anyMatch(entry -> Files.exists(Path.of(entry)));
    }

    /** Equal for copies of one build, wherever they lie. Every node reports its own as {@code build}. */
    public String buildId() {
        long sum =
                classPath.stream().mapToLong(entry -> checksum(Path.of(entry))).sum();
        return String.format("%08x", (int) sum);
    }

    private static long checksum(Path entry) {
        CRC32C checksum = new CRC32C();
        String name = entry.getFileName().toString();
        checksum.update(name.getBytes(StandardCharsets.UTF_8));
        // A library's name holds its version. Ours keep their names from one build to the next.
        if (name.startsWith("meridian-") && Files.isRegularFile(entry)) {
            try {
                checksum.update(Files.readAllBytes(entry));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return checksum.getValue();
    }
}

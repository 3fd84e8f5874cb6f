package meridian.operator.history;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.agrona.collections.LongHashSet;

/** Every record of one state, a line each. It can be gone through more than once, and need not fit in memory. */
@FunctionalInterface
public interface StateListing {
    Hasher64 LINE_HASH = Hashing.komihash5_0();

    void forEach(Consumer<String> lines);

    /** What a fenced replica left in its {@code evidence} directory. */
    static StateListing ofEvidence(Path file) {
        return lines -> {
            try (BufferedReader text = new BufferedReader(
                    new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), StandardCharsets.UTF_8))) {
                text.lines().filter(line -> !line.startsWith("#")).forEach(lines);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    /** The records that the other state lacks or has differently, sorted. */
    default List<String> without(StateListing other) {
        LongHashSet theirs = new LongHashSet();
        other.forEach(line -> theirs.add(LINE_HASH.hashCharsToLong(line)));
        List<String> ours = new ArrayList<>();
        forEach(line -> {
            if (!theirs.contains(LINE_HASH.hashCharsToLong(line))) {
                ours.add(line);
            }
        });
        Collections.sort(ours);
        return ours;
    }
}

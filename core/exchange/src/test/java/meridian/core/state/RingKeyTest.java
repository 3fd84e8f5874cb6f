package meridian.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each process has its own salt, so two rings of one order that shared a key would part one replica from the others. */
class RingKeyTest {
    /** With keys of 25 bits, two such sets would share about a hundred by chance, whatever the salt. */
    private static final int RINGS = 60_000;

    @Test
    void ringsOfDifferentKindsNeverShareAKey() {
        Set<Long> ofSessions = keys(session -> OrderIndex.ringKey(session, 1));
        Set<Long> ofQuotes = keys(session -> OrderIndex.quoteRingKey(session, 1));
        Set<Long> ofReduceOnly = keys(book -> OrderIndex.ringKey(0, book));

        assertThat(ofSessions.stream().filter(ofReduceOnly::contains).count()).isZero();
        assertThat(ofQuotes.stream().filter(ofReduceOnly::contains).count()).isZero();
        assertThat(ofSessions.stream().filter(ofQuotes::contains).count()).isZero();
    }

    private static Set<Long> keys(IntToLongFunction key) {
        return IntStream.rangeClosed(1, RINGS).mapToLong(key).boxed().collect(Collectors.toSet());
    }
}

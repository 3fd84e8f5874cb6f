package meridian.reference.model;

import static meridian.reference.generate.SequenceGenerator.VERSION_FOUR;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.protocol.Channel;
import meridian.protocol.RecordKind;
import meridian.reference.generate.SequenceGenerator;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The watch passes over most accounts at most records. Here every account is looked at after every record, and both must agree. */
@Tag("slow")
class HealthWatchTest {
    private final Exchange exchange = new Exchange(this::onOutput);
    private final HealthWatch watch = new HealthWatch(exchange, accountId -> true);
    private final Set<Account> unhealthy = new HashSet<>();
    private final Map<Account, Long> liquidations = new HashMap<>();
    private final Map<Account, Long> waitingSince = new HashMap<>();
    private final List<Long> waits = new ArrayList<>();
    private SequenceGenerator generator;
    private int recoveries;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, VERSION_FOUR + 1, VERSION_FOUR + 2})
    void findsEveryWaitExactly(long seed) {
        generator = new SequenceGenerator(seed, true, this::onRecord);

        generator.generateUpTo(150_000);

        assertThat(waits).hasSizeGreaterThan(10);
        assertThat(recoveries).isPositive();
        waitingSince.values().forEach(since -> waits.add(exchange.venue.nowNanos - since));
        assertThat(watch.waitsNanos().boxed()).containsExactlyInAnyOrderElementsOf(waits);
    }

    private void onRecord(
            long sequence, long nanos, RecordKind kind, int writerId, DirectBuffer payload, int offset, int length) {
        exchange.onRecord(sequence, nanos, kind, writerId, payload, offset, length);
        watch.afterRecord(payload, offset, length);
        for (Account account : exchange.venue.everyAccount) {
            Long before = liquidations.put(account, account.cross.liquidations);
            boolean liquidated = before != null && before != account.cross.liquidations;
            if (liquidated && waitingSince.containsKey(account)) {
                waits.add(nanos - waitingSince.remove(account));
            }
            if (account.isHealthy()) {
                unhealthy.remove(account);
                recoveries += waitingSince.remove(account) == null ? 0 : 1;
            } else if (unhealthy.add(account) && !liquidated) {
                waitingSince.put(account, nanos);
            }
        }
    }

    private void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        generator.onOutput(channel, key, number, message, offset, length);
        watch.onOutput(channel, key, number, message, offset, length);
    }
}

package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import meridian.delivery.ReplicaPair;
import meridian.delivery.topics.Notations;
import meridian.platform.Clock;
import meridian.protocol.fix.ExecutionReport.Notation;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** This front end's copy of the symbols and decimals of what is listed. Those never change, but a delisted symbol may be listed again. */
final class Listings {
    /** A trader's unknown symbols cause at most so many questions. */
    private static final long LEAST_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    private static final DirectBuffer NO_BODY = new UnsafeBuffer(new byte[0]);

    private final ReplicaPair replicas;
    private final Clock clock;
    private final Int2ObjectHashMap<Notation> notations = new Int2ObjectHashMap<>();
    private final Set<Integer> delisted = new HashSet<>();
    private final Map<String, Integer> instrumentIds = new HashMap<>();
    private boolean awaitsAnswer;
    private long askedNanos;

    /** When the last question was put that has been answered. */
    private long asOfNanos;

    Listings(ReplicaPair replicas, Clock clock) {
        this.replicas = replicas;
        this.clock = clock;
        askedNanos = asOfNanos = clock.nanoTime() - DAYS.toNanos(1);
    }

    /** Null until a replica has been asked. A listing is certified before any report on it. */
    Notation notation(int key) {
        Notation notation = notations.get(key);
        if (notation == null) {
            ask();
        }
        return notation;
    }

    /** 0 if this copy has no such symbol. */
    int instrumentId(String symbol) {
        return instrumentIds.getOrDefault(symbol, 0);
    }

    /** Of an instrument that this copy has. Null if the instrument has no such asset, or the replica has not said. */
    String assetSymbol(int key) {
        Notation notation = notations.get(key);
        return notation == null ? null : notation.symbol();
    }

    /** Returns whether the copy is already as new as that. */
    boolean refreshTo(long thenNanos) {
        if (asOfNanos - thenNanos >= 0) {
            return true;
        }
        if (clock.nanoTime() - askedNanos >= LEAST_INTERVAL_NANOS) {
            ask();
        }
        return false;
    }

    private void ask() {
        if (!awaitsAnswer) {
            awaitsAnswer = true;
            askedNanos = clock.nanoTime();
            replicas.ask(Notations.TOPIC, NO_BODY, this::onAnswer);
        }
    }

    private void onAnswer(DirectBuffer answer, int offset, int length) {
        awaitsAnswer = false;
        asOfNanos = askedNanos;
        Notations.decode(answer, offset, length, notations, delisted);
        notations.forEach((key, notation) -> {
            if (key > 0 && !(delisted.contains(key) && instrumentIds.containsKey(notation.symbol()))) {
                instrumentIds.put(notation.symbol(), key);
            }
        });
    }
}

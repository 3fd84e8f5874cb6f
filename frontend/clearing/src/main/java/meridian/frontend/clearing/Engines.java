package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import meridian.delivery.ReplicaPair;
import org.agrona.collections.ArrayListUtil;
import org.agrona.collections.Int2ObjectHashMap;

/** One thread's {@linkplain Engine engines}. There may be thousands, so a cycle looks at few. */
final class Engines {
    private static final long ROUND_NANOS = SECONDS.toNanos(1);

    /** A firm stays for weeks, and the secret behind its ticket can be replaced meanwhile. */
    private static final int ROUNDS_PER_TICKET = 2;

    private final FixPort port;
    private final boolean needsTickets;
    private final Int2ObjectHashMap<Engine> bySession = new Int2ObjectHashMap<>();
    private final ArrayList<Engine> all = new ArrayList<>();
    private final Set<Engine> owingRepeats = new LinkedHashSet<>();

    private long rounds;
    private long roundNanos;
    private int roundSize;
    /** A round runs downwards, so that new engines, and those moved to fill a gap, are behind it. */
    private int unvisited;

    Engines(FixPort port) {
        this.port = port;
        needsTickets = port.node.cluster().keys().isPresent();
        roundNanos = port.node.clock().nanoTime();
    }

    /** Null if it has not been here lately. */
    Engine find(int sessionId) {
        return bySession.get(sessionId);
    }

    Engine of(int sessionId) {
        Engine engine = bySession.get(sessionId);
        if (engine == null) {
            engine = new Engine(
                    sessionId,
                    port.expected,
                    owingRepeats::add,
                    port.node.clock().nanoTime());
            bySession.put(sessionId, engine);
            all.add(engine);
        }
        return engine;
    }

    void forgetOutput() {
        all.forEach(Engine::forgetOutput);
    }

    void reserveRepeats(BooleanSupplier hasRoom, BiConsumer<Engine, Reservation> reserve, long nowNanos) {
        for (Engine engine : List.copyOf(owingRepeats)) {
            for (Reservation repeat; hasRoom.getAsBoolean() && (repeat = engine.nextToRepeat(nowNanos)) != null; ) {
                reserve.accept(engine, repeat);
            }
            if (!engine.owesRepeats()) {
                owingRepeats.remove(engine);
            }
        }
    }

    boolean anyOwesRepeats() {
        return !owingRepeats.isEmpty();
    }

    /** Forgets those that have long gone, and renews the others' tickets. */
    void visitSome(ReplicaPair replicas, long nowNanos) {
        long leftNanos = Math.max(0, roundNanos + ROUND_NANOS - nowNanos);
        for (long mayRemain = roundSize * leftNanos / ROUND_NANOS; unvisited > mayRemain; ) {
            Engine engine = all.get(--unvisited);
            if (engine.tidy(replicas.venueNanos(), nowNanos)) {
                ArrayListUtil.fastUnorderedRemove(all, unvisited);
                bySession.remove(engine.sessionId);
            } else if (needsTickets && (rounds + engine.sessionId) % ROUNDS_PER_TICKET == 0) {
                engine.renewTicket(replicas);
            }
        }
        if (leftNanos == 0) {
            rounds++;
            roundNanos = nowNanos;
            roundSize = unvisited = all.size();
        }
    }
}

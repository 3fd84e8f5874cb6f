package meridian.simulator;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import meridian.platform.Admin;

/** An admin port without HTTP, whose events go into the run's trace. */
public final class SimulatedAdmin implements Admin {
    private final String nodeName;
    private final Trace trace;
    private final Map<String, Supplier<?>> values = new HashMap<>();
    private final Map<String, Supplier<Optional<String>>> conditions = new TreeMap<>();
    private final Map<String, Action> actions = new HashMap<>();

    SimulatedAdmin(String nodeName, Trace trace) {
        this.nodeName = nodeName;
        this.trace = trace;
    }

    public long number(String name) {
        return (Long) value(name);
    }

    public Object value(String name) {
        return values.get(name).get();
    }

    public Optional<String> whyNotReady() {
        return conditions.values().stream()
                .flatMap(condition -> condition.get().stream())
                .findFirst();
    }

    public Optional<String> whyNotReady(String condition) {
        return conditions.get(condition).get();
    }

    /** For an action that needs no other thread. */
    public Object perform(String name, Map<String, String> parameters) {
        try {
            return actions.get(name).perform(parameters);
        } catch (Exception refused) {
            throw new IllegalStateException(nodeName + " refused " + name + ": " + refused.getMessage(), refused);
        }
    }

    /** Starts an action or a fault, if the node has it yet. Waiting for the result would stop the only thread. */
    public void begin(String name, Map<String, String> parameters) {
        Thread.currentThread().interrupt();
        try {
            actions.getOrDefault(name, absent -> null).perform(parameters);
        } catch (InterruptedException gaveUpWaiting) {
            // The node's duty finds the work in its next cycle.
        } catch (Exception refused) {
            throw new IllegalStateException(nodeName + " refused " + name, refused);
        } finally {
            Thread.interrupted();
        }
    }

    @Override
    public void gauge(String name, String help, LongSupplier value) {
        values.put(name, value::getAsLong);
    }

    @Override
    public void counter(String name, String help, LongSupplier value) {
        gauge(name, help, value);
    }

    @Override
    public void fact(String name, Supplier<?> value) {
        values.put(name, value);
    }

    @Override
    public void readiness(String name, Supplier<Optional<String>> whyNot) {
        conditions.put(name, whyNot);
    }

    @Override
    public void view(String name, Action view) {
        actions.put(name, view);
    }

    @Override
    public void action(String name, Action action) {
        actions.put(name, action);
    }

    @Override
    public void fault(String name, Action action) {
        actions.put(name, action);
    }

    @Override
    public void event(String kind, long sequence, String detail) {
        trace.note(nodeName, kind, "at " + sequence + ": " + detail);
    }
}

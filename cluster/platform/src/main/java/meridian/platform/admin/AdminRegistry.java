package meridian.platform.admin;

import java.net.URL;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import meridian.platform.Admin;
import meridian.platform.Clock;
import meridian.platform.NodeConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node has to show and offer to operators. It owns no socket or thread; {@link AdminServer} does. */
public final class AdminRegistry implements Admin {
    private static final Logger LOG = LoggerFactory.getLogger(AdminRegistry.class);
    private static final int EVENTS_KEPT = 128;
    private static final String ACTIONS = "/admin/";

    private final NodeConfig node;
    private final Clock clock;
    private final boolean faultInjection;
    private final Map<String, Metric> metrics = new ConcurrentSkipListMap<>();
    private final Map<String, Supplier<?>> facts = new ConcurrentSkipListMap<>();
    private final Map<String, Supplier<Optional<String>>> conditions = new ConcurrentSkipListMap<>();
    private final Map<String, Action> actionsByPath = new ConcurrentHashMap<>();
    private final Map<String, PeerAction> peerActionsByPath = new ConcurrentHashMap<>();
    private final Map<String, Action> viewsByPath = new ConcurrentHashMap<>();
    private final Map<String, Action> publicViewsByPath = new ConcurrentHashMap<>();
    private final Map<String, URL> filesByPath = new ConcurrentHashMap<>();
    private final Map<String, Long> eventCounts = new ConcurrentSkipListMap<>();
    private final Deque<Event> events = new ArrayDeque<>();
    private volatile BiConsumer<String, String> actionRecorder = (operator, action) -> {};

    public AdminRegistry(NodeConfig node, Clock clock, boolean faultInjection) {
        this.node = node;
        this.clock = clock;
        this.faultInjection = faultInjection;
    }

    @Override
    public void gauge(String name, String help, LongSupplier value) {
        metrics.put(name, new Metric(name, help, false, value));
    }

    @Override
    public void counter(String name, String help, LongSupplier value) {
        metrics.put(name, new Metric(name, help, true, value));
    }

    @Override
    public void fact(String name, Supplier<?> value) {
        facts.put(name, value);
    }

    @Override
    public void readiness(String name, Supplier<Optional<String>> whyNot) {
        conditions.put(name, whyNot);
    }

    @Override
    public void view(String name, Action view) {
        viewsByPath.put("/view/" + name, view);
    }

    /** Like {@link #view}, for anybody. */
    public void publicView(String name, Action view) {
        publicViewsByPath.put("/view/" + name, view);
    }

    /** The recorder is given each operator's name and action before it is performed, and refuses it by throwing. Injected faults are only logged. */
    public void recordActionsWith(BiConsumer<String, String> recorder) {
        actionRecorder = recorder;
    }

    /** Serves an HTML, CSS or JavaScript file to anybody. */
    public void file(String path, URL source) {
        filesByPath.put(path, source);
    }

    @Override
    public void action(String name, Action action) {
        actionsByPath.put(ACTIONS + name, action);
    }

    /** {@code POST /peer/NAME?key=value}, for the cluster's nodes. It is not recorded. */
    public void peerAction(String name, PeerAction action) {
        peerActionsByPath.put("/peer/" + name, action);
    }

    @Override
    public void fault(String name, Action action) {
        if (faultInjection) {
            actionsByPath.put("/fault/" + name, action);
        }
    }

    @Override
    public void event(String kind, long sequence, String detail) {
        long at = sequence == 0 ? sequence() : sequence;
        LOG.info("{} at {}: {}: {}", node.name(), at, kind, detail);
        eventCounts.merge(kind, 1L, Long::sum);
        synchronized (events) {
            if (events.size() == EVENTS_KEPT) {
                events.removeFirst();
            }
            events.addLast(new Event(TimeUnit.NANOSECONDS.toMillis(clock.epochNanos()), kind, at, detail));
        }
    }

    /** The newest number that the node has applied or stored. */
    public long sequence() {
        return valueOf("sequence");
    }

    /** 0 if the node has no gauge or counter of that name. */
    public long valueOf(String name) {
        Metric metric = metrics.get(name);
        return metric == null ? 0 : metric.value().getAsLong();
    }

    public List<String> reasonsNotReady() {
        return conditions.values().stream()
                .flatMap(condition -> condition.get().stream())
                .toList();
    }

    /** The body of {@code /status}. */
    public Map<String, Object> status() {
        List<String> reasons = reasonsNotReady();
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("name", node.name());
        status.put("role", node.rolesLabel());
        status.put("ready", reasons.isEmpty());
        status.put("not_ready", reasons);
        metrics.forEach((name, metric) -> status.put(name, metric.value().getAsLong()));
        facts.forEach((name, fact) -> status.put(name, fact.get()));
        synchronized (events) {
            status.put("events", events.stream().map(Event::fields).toList());
        }
        return status;
    }

    /** The action at {@code /admin/NAME} or {@code /fault/NAME}, or null. */
    public Action actionAt(String path) {
        return actionsByPath.get(path);
    }

    PeerAction peerActionAt(String path) {
        return peerActionsByPath.get(path);
    }

    Action viewAt(String path) {
        return viewsByPath.get(path);
    }

    Action publicViewAt(String path) {
        return publicViewsByPath.get(path);
    }

    URL fileAt(String path) {
        return filesByPath.get(path);
    }

    /** Records who asked for an action. */
    void audit(String operator, String path, Map<String, String> parameters) {
        if (isRoutine(path)) {
            return;
        }
        event("action", 0, operator + " asked for " + path + " " + parameters);
        if (path.startsWith(ACTIONS)) {
            actionRecorder.accept(operator, path.substring(ACTIONS.length()) + " " + parameters);
        }
    }

    void auditFailure(String path, String reason) {
        if (!isRoutine(path)) {
            event("action_error", 0, path + ": " + reason);
        }
    }

    /** Asking for a hash or for a turn changes nothing of the venue, and would crowd out the timeline. */
    private static boolean isRoutine(String path) {
        return path.equals(ACTIONS + "hash") || path.equals(ACTIONS + "session-turn");
    }

    Collection<Metric> metrics() {
        return metrics.values();
    }

    Map<String, Long> eventCounts() {
        return eventCounts;
    }

    @FunctionalInterface
    public interface PeerAction {
        /** As {@link Action#perform}. With keys, the caller's name is that of its certificate. */
        Object perform(String caller, Map<String, String> parameters) throws Exception;
    }

    record Metric(String name, String help, boolean onlyGrows, LongSupplier value) {}

    private record Event(long epochMillis, String kind, long sequence, String detail) {
        Map<String, Object> fields() {
            return Map.of("time_ms", epochMillis, "kind", kind, "sequence", sequence, "detail", detail);
        }
    }
}

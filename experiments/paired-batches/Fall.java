import java.lang.management.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;
import meridian.core.*;
import meridian.core.state.State;
import meridian.core.view.*;
import meridian.core.wire.Transcript;
import meridian.operator.Roles;
import meridian.operator.warmup.WarmUp;
import meridian.platform.NodeRole;
import meridian.protocol.*;
import meridian.protocol.sbe.*;
import meridian.replica.*;
import meridian.risk.liquidation.*;
import org.agrona.*;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One variant's side of fall.py. After a replica's own warm-up it plays a tape, with a second thread that publishes. For each byte of its input
 * it plays 100 ms of the fall and prints what that took. -Drisk adds a liquidator and its looks, -Dkinds times each kind of record,
 * -Dfollow only reads the changes of margins, -Dtape=DIRECTORY plays another tape, -Dwarm=false leaves the warm-up out,
 * -Dwarm=risk has a risk replica's, and -Dprofile=LIBRARY,FILE,FIRST,LAST has async-profiler watch those turns.
 */
public final class Fall implements RecordHandler, Proposer {
    private static final long TURN_NANOS = Long.getLong("turn", 100) * 1_000_000;
    private static final boolean RISK = Boolean.getBoolean("risk"), KINDS_TIMED = Boolean.getBoolean("kinds");
    private static final RecordKind[] KINDS = RecordKind.values();
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final String[] NAMES = {"order", "taker", "cancel", "replace", "mass", "idle-proposal", "liquidation", "tick", "index", "other"};

    private final Core core = new Core(CoreOutput.toNobody());
    private final ReadAhead intake = core.readingAhead(this);
    private final SlabSupply slabs = new SlabSupply(Executors.newSingleThreadExecutor());
    private final HandOver<Transcript> slots = new HandOver<>(Transcript::new);
    private final Executor second = Executors.newSingleThreadExecutor(), role = Executors.newSingleThreadExecutor();
    private final Queue<Runnable> looks = new ConcurrentLinkedQueue<>(), answers = new ConcurrentLinkedQueue<>();
    private final long[] counts = new long[NAMES.length], nanos = new long[NAMES.length];
    private final State state;
    private CompletableFuture<Void> published = CompletableFuture.completedFuture(null), polled = published;
    private Liquidator liquidator;
    private Callable<?> emptyNews = () -> null;
    private UnsafeBuffer bytes;
    private int at, untold;
    private long polledNanos, emptiedNanos, lookNanos;

    private Fall() throws Exception {
        state = (State) field("state");
    }

    private Object field(String name) throws Exception {
        var field = Core.class.getDeclaredField(name);
        field.setAccessible(true);
        return field.get(core);
    }

    public static void main(String[] arguments) throws Exception {
        if (!"false".equals(System.getProperty("warm"))) {
            warmUp(RISK || "risk".equals(System.getProperty("warm")) ? Set.of(NodeRole.RISK) : Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.MARKETDATA, NodeRole.DROPCOPY));
        }
        Fall fall = new Fall();
        if (Boolean.getBoolean("follow")) {
            fall.follow();
        }
        String[] profile = System.getProperty("profile", ",,-1,-1").split(",");
        int turn = -1;
        for (Path file : Files.list(Path.of(System.getProperty("tape", arguments[0]))).sorted().toList()) {
            fall.bytes = new UnsafeBuffer(IoUtil.mapExistingFile(file.toFile(), FileChannel.MapMode.READ_ONLY, "tape").load());
            boolean measured = file.toString().endsWith(".measured");
            if (measured && turn < 0) {
                for (long before = 0; -before + (before = processMillis()) > 20; Thread.sleep(400)) {} // The compilers finish, as in a paced calm.
                String thread = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString();
                System.out.println("@ " + thread + " " + ManagementFactory.getRuntimeMXBean().getUptime());
                turn = 0;
            }
            for (fall.at = 0; fall.at < fall.bytes.capacity(); turn += measured ? 1 : 0) {
                if (measured && System.in.read() < 0) {
                    System.exit(0);
                }
                if (measured && turn == Integer.parseInt(profile[2])) {
                    profiler(profile[0], "start,event=cpu,interval=" + Integer.getInteger("interval", 1_000) + "us,threads,cstack=vm,file=" + profile[1]);
                }
                String line = fall.turn();
                if (measured && turn == Integer.parseInt(profile[3])) {
                    profiler(profile[0], "stop,collapsed,threads,ann,file=" + profile[1]);
                }
                if (measured) {
                    System.out.println("@ " + line);
                }
            }
        }
        System.exit(0);
    }

    private static long processMillis() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    }

    private static void profiler(String library, String command) throws Exception {
        Class<?> type = Class.forName("one.profiler.AsyncProfiler");
        type.getMethod("execute", String.class).invoke(type.getMethod("getInstance", String.class).invoke(null, library), command);
    }

    /** As long as it takes to apply what a replica does in its warm-up on an idle machine. */
    private static void warmUp(Set<NodeRole> roles) throws Exception {
        var run = WarmUp.class.getDeclaredMethod("run", Set.class, Map.class, boolean.class, Duration.class, Predicate.class);
        run.setAccessible(true);
        Predicate<Object> enough = soFar -> Long.parseLong(soFar.toString().split("[=,]")[1]) > 250_000;
        for (int tries = 0; tries < 5; tries++) {
            try {
                run.invoke(null, roles, Roles.factories(roles), false, Duration.ofSeconds(60), enough);
                return;
            } catch (java.lang.reflect.InvocationTargetException e) { // Short of processors, its clients fall out of the ring.
                System.err.println("The warm-up failed, and begins again");
            }
        }
    }

    private String turn() throws Exception {
        long first = core.sequence(), executions = state.venue.executions();
        long end = (bytes.getLong(at) / TURN_NANOS + 1) * TURN_NANOS;
        Arrays.fill(counts, lookNanos = 0);
        Arrays.fill(nanos, 0);
        long before = THREADS.getCurrentThreadCpuTime();
        while (at < bytes.capacity() && bytes.getLong(at) < end) {
            fillSlot(end);
            if (core.timeNanos() - emptiedNanos >= 30_000_000) {
                emptiedNanos = core.timeNanos();
                emptyNews.call();
            }
        }
        long spent = THREADS.getCurrentThreadCpuTime() - before;
        published.join();
        polled.join();
        StringBuilder line = new StringBuilder();
        for (long number : new long[] {spent, core.sequence() - first, core.chain(), 0,
                    state.venue.executions() - executions, lookNanos, ManagementFactory.getRuntimeMXBean().getUptime()}) {
            line.append(number).append(' ');
        }
        for (int kind = 0; kind < NAMES.length; kind++) {
            line.append(counts[kind]).append(' ').append(nanos[kind]).append(' ');
        }
        return line.toString();
    }

    private void fillSlot(long end) {
        if (slots.toFill() == null) {
            published.join();
        }
        long sequence = core.sequence();
        for (int count = 0; count < 256 && at < bytes.capacity() && bytes.getLong(at) < end; count++, at += 16 + bytes.getShort(at + 12)) {
            intake.onRecord(++sequence, bytes.getLong(at), KINDS[bytes.getShort(at + 14)], bytes.getInt(at + 8), bytes, at + 16, bytes.getShort(at + 12));
        }
        intake.flush();
        core.handOver(slots.toFill());
        slots.onFilled();
        if (++untold == 4 || at == bytes.capacity() || bytes.getLong(at) >= end) { // A replica wakes its other thread as seldom.
            int count = untold;
            untold = 0;
            published = published.thenRunAsync(() -> publish(count), second);
        }
        slabs.poll(core);
        if (RISK && core.timeNanos() - polledNanos >= 2_000_000) {
            long now = polledNanos = core.timeNanos();
            polled.join();
            long before = THREADS.getCurrentThreadCpuTime();
            for (Runnable look; (look = looks.poll()) != null; ) {
                look.run();
            }
            lookNanos += THREADS.getCurrentThreadCpuTime() - before;
            polled = CompletableFuture.runAsync(() -> poll(now), role);
        }
    }

    /** Only what a risk replica's deciding thread does between records, with no liquidator to hear of it. */
    private void follow() throws Exception {
        var maker = Class.forName("meridian.risk.liquidation.News").getDeclaredConstructor();
        var clear = maker.getDeclaringClass().getDeclaredMethod("clear");
        maker.setAccessible(true);
        clear.setAccessible(true);
        MarginVisitor news = (MarginVisitor) maker.newInstance();
        MarginReader reader = core.followMargins(news);
        emptyNews = () -> {
            reader.passTo(news, 8_192);
            return clear.invoke(news);
        };
    }

    private void poll(long now) {
        liquidator = liquidator == null ? new Liquidator(this, now) : liquidator;
        for (Runnable answer; (answer = answers.poll()) != null; ) {
            answer.run();
        }
        liquidator.poll(now);
    }

    private void publish(int count) {
        for (; count > 0; count--) {
            core.publisher().publish(slots.toEmpty(), ChainListener.NOBODY);
            slots.onEmptied();
        }
    }

    @Override
    public void onRecord(long sequence, long time, RecordKind kind, int writer, DirectBuffer payload, int offset, int length) {
        if (!KINDS_TIMED) {
            core.decide(sequence, time, kind, writer, payload, offset, length);
            return;
        }
        long executions = state.venue.executions(), written = core.transcribedBytes(), before = System.nanoTime();
        core.decide(sequence, time, kind, writer, payload, offset, length);
        long spent = System.nanoTime() - before;
        int template = length < 8 ? 0 : Envelope.templateId(payload, offset);
        template = template == OnceDecoder.TEMPLATE_ID ? Envelope.templateId(payload, offset + Envelope.ONCE_CARGO_OFFSET) : template;
        boolean traded = state.venue.executions() > executions;
        int place = kind == RecordKind.TICK ? 7 : switch (template) {
            case NewOrderDecoder.TEMPLATE_ID, ExtendedOrderDecoder.TEMPLATE_ID -> traded ? 1 : 0;
            case CancelOrderDecoder.TEMPLATE_ID, CancelAccountOrderDecoder.TEMPLATE_ID -> 2;
            case ReplaceOrderDecoder.TEMPLATE_ID, ReplaceAccountOrderDecoder.TEMPLATE_ID -> traded ? 1 : 3;
            case MassCancelDecoder.TEMPLATE_ID -> 4;
            case LiquidateDecoder.TEMPLATE_ID -> core.transcribedBytes() - written > length + 64 ? 6 : 5;
            case IndexPriceDecoder.TEMPLATE_ID -> 8;
            default -> 9;
        };
        counts[place]++;
        nanos[place] += spent;
    }

    @Override
    public <T> void ask(Function<Core, T> look, Consumer<T> answer) {
        looks.add(() -> {
            T seen = look.apply(core);
            answers.add(() -> answer.accept(seen));
        });
    }

    @Override public boolean current() { return true; }
    @Override public boolean hasRoom() { return true; }
    @Override public void propose(DirectBuffer message) {}
}

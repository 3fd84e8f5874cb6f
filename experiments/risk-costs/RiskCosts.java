package meridian.harness.core;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import meridian.operator.Roles;
import meridian.operator.warmup.WarmUp;
import meridian.platform.NodeRole;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.core.ChainListener;
import meridian.core.Core;
import meridian.core.ReadAhead;
import meridian.harness.workload.WorkloadFile;
import meridian.replica.CoreOutput;
import meridian.risk.liquidation.Liquidator;
import meridian.risk.liquidation.Proposer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Plays a recorded workload through a core and a liquidator, which take turns on two threads. See README.md. */
public class RiskCosts implements Proposer {
    static final long STEP_NANOS = 2_000_000, REPORT_NANOS = Long.getLong("seconds", 5) * 1_000_000_000;
    static final double LOAD = Integer.getInteger("load", 100) / 100.0;
    static final String TURNS = System.getProperty("turns");
    static final long TURN_NANOS = 200_000_000;
    static final boolean WITH_RISK = !Boolean.getBoolean("witness");
    static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    final Core core = new Core(CoreOutput.toNobody());
    final meridian.core.store.CopyMemory memory = new meridian.core.store.CopyMemory();
    final ReadAhead readAhead = core.readingAhead(core::decide);
    final Queue<Runnable> looks = new ArrayDeque<>(), answers = new ArrayDeque<>();
    final Thread deciding = Thread.currentThread(), role = new Thread(this::serve, "role");
    volatile boolean rolesTurn;
    long nowNanos, reportedNanos, began, decideNanos, lookNanos, roleNanos, longestPoll, proposals, records, garbage, pauseMillis;
    long turnNanos, allNanos, allRecords, backlog, longestBacklog, compileMillis;
    boolean measured;

    public static void main(String[] arguments) throws Exception {
        Path tape = Path.of(arguments[1]);
        if (!Files.exists(tape)) {
            Traffic.record(WorkloadFile.parse(Files.readString(Path.of(arguments[0]))), Files.createDirectories(tape));
            System.out.println("recorded; run it again to play");
            return;
        }
        if (Boolean.getBoolean("warm")) {
            warmUp(WITH_RISK ? Set.of(NodeRole.RISK, NodeRole.SNAPSHOTTER) : Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.MARKETDATA, NodeRole.DROPCOPY));
        }
        RiskCosts costs = new RiskCosts();
        costs.role.setDaemon(true);
        costs.role.start();
        long sequence = 0;
        for (Path file : Tape.files(tape)) {
            costs.measured = Tape.isMeasured(file);
            try (FileChannel channel = FileChannel.open(file)) {
                var bytes = new UnsafeBuffer(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size()).load());
                sequence = Tape.play(bytes, sequence, (number, time, kind, writer, payload, offset, length) -> {
                    if (time - costs.nowNanos >= STEP_NANOS || number % 8_192 == 0) {
                        costs.step(time - time % STEP_NANOS);
                    }
                    costs.readAhead.onRecord(number, time, kind, writer, payload, offset, length);
                });
            }
        }
        System.out.println("deciding and looks: " + costs.allNanos / costs.allRecords + " ns a record");
        if (TURNS != null) {
            passTheTurn(true, false);
        }
    }

    /** As long as it takes to apply what a replica does in its warm-up on an idle machine. */
    static void warmUp(Set<NodeRole> roles) throws Exception {
        var run = WarmUp.class.getDeclaredMethod("run", Set.class, Map.class, boolean.class, Duration.class, Predicate.class);
        run.setAccessible(true);
        Predicate<Object> enough = soFar -> Long.parseLong(soFar.toString().split("[=,]")[1]) > 250_000;
        System.out.println(run.invoke(null, roles, Roles.factories(roles), false, Duration.ofSeconds(60), enough));
    }

    void step(long timeNanos) {
        readAhead.flush();
        long decided = THREADS.getCurrentThreadCpuTime();
        decideNanos += decided - began;
        while (!looks.isEmpty()) {
            looks.remove().run();
        }
        lookNanos += THREADS.getCurrentThreadCpuTime() - decided;
        backlog = Math.max(0, backlog - (timeNanos - nowNanos)) + (long) (LOAD * (THREADS.getCurrentThreadCpuTime() - began));
        backlog = measured ? backlog : 0;
        longestBacklog = Math.max(longestBacklog, backlog);
        nowNanos = timeNanos;
        rolesTurn = WITH_RISK;
        LockSupport.unpark(role);
        core.publish(ChainListener.NOBODY);
        while (rolesTurn) {
            Thread.onSpinWait();
        }
        if (measured && TURNS != null && timeNanos - turnNanos >= TURN_NANOS) {
            passTheTurn(turnNanos != 0, true);
            turnNanos = timeNanos;
        }
        if (timeNanos - reportedNanos >= REPORT_NANOS) {
            report();
            if (measured && System.getProperty("save") != null) {
                save();
            }
        }
        began = THREADS.getCurrentThreadCpuTime();
    }

    /** Several processes take turns, so that they all meet the same noise. A file says how many turns have ended. */
    static void passTheTurn(boolean hasIt, boolean wantsAnother) {
        try (FileChannel file = FileChannel.open(Path.of(TURNS), READ, WRITE, CREATE)) {
            UnsafeBuffer ended = new UnsafeBuffer(file.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES));
            ended.getAndAddLong(0, hasIt ? 1 : 0);
            while (wantsAnother && ended.getLongVolatile(0) % Integer.getInteger("of") != Integer.getInteger("place")) {
                LockSupport.parkNanos(1_000_000);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void save() {
        memory.keep(System.getProperty("save").equals("ready") ? core.stateBytes() / 8 * 7 : 0);
        var frozen = core.freeze(memory);
        new Thread(() -> {
            try (frozen) {
                long[] copied = {0};
                frozen.writeSnapshot(new java.io.OutputStream() {
                    public void write(int one) {}

                    public void write(byte[] bytes, int offset, int length) {
                        copied[0] = copied[0] == 0 ? THREADS.getCurrentThreadCpuTime() : copied[0];
                    }
                });
                System.out.printf("copied %d of %d MB in %d ms of a processor, and saved them in %d%n", memory.heldBytes() >> 20, core.stateBytes() >> 20,
                        copied[0] / 1_000_000, THREADS.getCurrentThreadCpuTime() / 1_000_000);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }).start();
    }

    void report() {
        long allocated = THREADS.getThreadAllocatedBytes(deciding.getId()) + THREADS.getThreadAllocatedBytes(role.getId());
        long paused = ManagementFactory.getGarbageCollectorMXBeans().get(0).getCollectionTime();
        long compiled = ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
        double span = nowNanos - reportedNanos;
        if (measured) {
            allNanos += decideNanos + lookNanos;
            allRecords += core.sequence() - records;
            System.out.printf(
                    "%7.0f records/s %6.0f proposals/s; processors: deciding %.3f looks %.3f role %.3f; longest poll %3d ms; garbage %5.1f MB/s, stopped %4.1f ms/s; compiling %.2f; queue %3d ms%n",
                    (core.sequence() - records) * 1e9 / span, proposals * 1e9 / span, decideNanos / span, lookNanos / span, roleNanos / span,
                    longestPoll / 1_000_000, (allocated - garbage) * 1e3 / span, (paused - pauseMillis) * 1e9 / span,
                    (compiled - compileMillis) * 1e6 / span, longestBacklog / 1_000_000);
        }
        reportedNanos = nowNanos;
        records = core.sequence();
        garbage = allocated;
        pauseMillis = paused;
        compileMillis = compiled;
        longestBacklog = decideNanos = lookNanos = roleNanos = longestPoll = proposals = 0;
    }

    void serve() {
        Liquidator liquidator = null;
        while (true) {
            while (!rolesTurn) {
                LockSupport.park();
            }
            long start = THREADS.getCurrentThreadCpuTime();
            liquidator = liquidator == null ? new Liquidator(this, nowNanos) : liquidator;
            while (!answers.isEmpty()) {
                answers.remove().run();
            }
            liquidator.poll(nowNanos);
            long spent = THREADS.getCurrentThreadCpuTime() - start;
            roleNanos += spent;
            longestPoll = Math.max(longestPoll, spent);
            rolesTurn = false;
        }
    }

    @Override
    public <T> void ask(Function<Core, T> look, Consumer<T> answer) {
        looks.add(() -> {
            T seen = look.apply(core);
            answers.add(() -> answer.accept(seen));
        });
    }

    @Override
    public boolean current() {
        return true;
    }

    @Override
    public boolean hasRoom() {
        return true;
    }

    @Override
    public void propose(DirectBuffer message) {
        proposals++;
    }
}

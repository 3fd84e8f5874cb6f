package meridian.harness.core;

import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import meridian.core.Core;
import meridian.core.ReadAhead;
import meridian.harness.workload.WorkloadFile;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import org.agrona.concurrent.UnsafeBuffer;

/** One core for each way of keeping output. They take turns on one thread, so that a noisy machine treats them alike. */
public class Paired {
    static final int TURN_RECORDS = 50 * 256;
    static final List<Variant> VARIANTS = new ArrayList<>();

    static final class Variant {
        final String name;
        final ReadAhead readAhead;
        final LongConsumer endCycle;
        long sequence;
        long nanos;

        Variant(String name, OutputHandler[] byChannel, LongConsumer endCycle) {
            this.name = name;
            this.endCycle = endCycle;
            Core core = new Core((channel, key, number, message, offset, length) ->
                    byChannel[channel.ordinal()].onOutput(channel, key, number, message, offset, length));
            readAhead = core.readingAhead(core);
            VARIANTS.add(this);
        }

        void play(UnsafeBuffer records, boolean measured) {
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            sequence = Tape.play(records, sequence, (number, time, kind, writer, payload, offset, length) -> {
                readAhead.onRecord(number, time, kind, writer, payload, offset, length);
                if (number % 256 == 0) {
                    readAhead.flush();
                    endCycle.accept(number);
                }
            });
            nanos += measured ? ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos : 0;
        }
    }

    public static void main(String[] args) throws Exception {
        Path tape = Path.of(args[1]);
        Traffic.record(WorkloadFile.parse(Files.readString(Path.of(args[0]))), tape);
        new Variant("no output kept", new OutputHandler[] {OutputHandler.NOBODY, OutputHandler.NOBODY, OutputHandler.NOBODY}, through -> {});
        before.RecentOutput[] old = new before.RecentOutput[3];
        for (Channel channel : Channel.values()) {
            old[channel.ordinal()] = new before.RecentOutput(Set.of(channel), 128 << 20);
        }
        new Variant("linked and released on the core's thread", old, through -> {
            for (before.RecentOutput recent : old) {
                recent.release(through - 256, OutputHandler.NOBODY);
            }
        });
        for (int i = 2; i < args.length; i++) {
            addRings(args[i]);
        }
        long measured = 0;
        for (Path file : Tape.files(tape)) {
            var bytes = new UnsafeBuffer(FileChannel.open(file).map(FileChannel.MapMode.READ_ONLY, 0, Files.size(file)));
            for (int from = 0, turn = 0; from < bytes.capacity(); turn++) {
                int to = from;
                for (int count = 0; count < TURN_RECORDS && to < bytes.capacity(); count++) {
                    to += 16 + bytes.getShort(to + 12);
                    measured += Tape.isMeasured(file) ? 1 : 0;
                }
                for (int i = 0; i < VARIANTS.size(); i++) {
                    VARIANTS.get((turn + i) % VARIANTS.size()).play(new UnsafeBuffer(bytes, from, to - from), Tape.isMeasured(file));
                }
                from = to;
            }
        }
        for (Variant variant : VARIANTS) {
            System.out.println(variant.nanos / measured + " ns a record: " + variant.name);
        }
        System.exit(0);
    }

    /** By reflection, so that changed copies in other packages can be compared. */
    static void addRings(String inPackage) throws Exception {
        Class<?> ringClass = Class.forName(inPackage + ".OutputRing");
        Class<?> recentClass = Class.forName(inPackage + ".RecentOutput");
        var publish = ringClass.getMethod("publish");
        var release = recentClass.getMethod("release", long.class, int.class, OutputHandler.class);
        OutputHandler[] rings = new OutputHandler[3];
        var applied = new java.util.concurrent.atomic.AtomicLong();
        for (Channel channel : Channel.values()) {
            Object ring = ringClass.getConstructors()[0].newInstance(Set.of(channel), 128 << 20, 0L);
            Object recent = recentClass.getConstructors()[0].newInstance(ring);
            rings[channel.ordinal()] = (OutputHandler) ring;
            new Thread(() -> {
                        while (true) {
                            call(release, recent, applied.get(), Integer.MAX_VALUE, OutputHandler.NOBODY);
                            LockSupport.parkNanos(1_000_000);
                        }
                    })
                    .start();
        }
        new Variant(inPackage, rings, through -> {
            for (OutputHandler ring : rings) {
                call(publish, ring);
            }
            applied.set(through);
        });
    }

    static void call(java.lang.reflect.Method method, Object target, Object... arguments) {
        try {
            method.invoke(target, arguments);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}

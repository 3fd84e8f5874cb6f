package meridian.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import meridian.core.Core;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.reference.generate.Feature;
import meridian.reference.generate.SequenceGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A generated sequence, with all that can happen to a venue, which can be played to any number of cores. */
final class GeneratedVenue {
    private record Entry(long timeNanos, RecordKind kind, int writerId, UnsafeBuffer payload, long chain) {}

    private final List<Entry> entries = new ArrayList<>();
    private final Core core;

    GeneratedVenue(long seed, int records, Feature... features) {
        SequenceGenerator generator = new SequenceGenerator(seed, seed % 2 == 0, Set.of(features), this::keep);
        core = new Core(generator);
        generator.generateUpTo(records);
    }

    void play(long after, long through, RecordHandler handler) {
        for (long sequence = after + 1; sequence <= through; sequence++) {
            Entry entry = entries.get((int) sequence - 1);
            handler.onRecord(
                    sequence,
                    entry.timeNanos(),
                    entry.kind(),
                    entry.writerId(),
                    entry.payload(),
                    0,
                    entry.payload().capacity());
        }
    }

    Core coreAt(long sequence, OutputHandler output) {
        Core copy = new Core(output);
        play(0, sequence, copy);
        return copy;
    }

    long chainAt(long sequence) {
        return entries.get((int) sequence - 1).chain();
    }

    private void keep(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        core.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
        UnsafeBuffer copy = new UnsafeBuffer(new byte[length]);
        copy.putBytes(0, payload, offset, length);
        entries.add(new Entry(timeNanos, kind, writerId, copy, core.chain()));
    }
}

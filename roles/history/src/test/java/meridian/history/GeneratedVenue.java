package meridian.history;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import meridian.core.Core;
import meridian.core.view.SessionView;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.OnceEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.reference.generate.Feature;
import meridian.reference.generate.SequenceGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A generated sequence, with all that can happen to a venue, which can be played to any number of cores. */
final class GeneratedVenue {
    private record Entry(long timeNanos, RecordKind kind, int writerId, UnsafeBuffer payload, long chain) {}

    private final List<Entry> entries = new ArrayList<>();
    private final Set<Integer> cargoes = new HashSet<>();
    private final Core core;

    GeneratedVenue(long seed, int records, Feature... features) {
        this(seed, records, false, features);
    }

    /** @param wraps whether every third request of a trader, of whatever kind, is sent as the cargo of a {@code Once} */
    GeneratedVenue(long seed, int records, boolean wraps, Feature... features) {
        SequenceGenerator generator =
                new SequenceGenerator(seed, seed % 2 == 0, Set.of(features), wraps ? this::wrap : this::keep);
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

    /** The templates of the requests that have been wrapped. */
    Set<Integer> cargoes() {
        return cargoes;
    }

    private void wrap(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        SessionView sender = kind == RecordKind.REQUEST ? core.session(writerId) : null;
        if (sequence % 3 != 0
                || sender == null
                || sender.kind() != SessionKind.Trader
                || core.control().version().finalised() < 4) {
            keep(sequence, timeNanos, kind, writerId, payload, offset, length);
            return;
        }
        UnsafeBuffer once = new UnsafeBuffer(new byte[Envelope.ONCE_CARGO_OFFSET + length]);
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        Envelope.begin(new OnceEncoder(), header, once, 0).nonce(-sequence).madeAt(sequence);
        header.blockLength(once.capacity() - Envelope.HEADER_BYTES);
        once.putBytes(Envelope.ONCE_CARGO_OFFSET, payload, offset, length);
        cargoes.add(Envelope.templateId(payload, offset));
        keep(sequence, timeNanos, kind, writerId, once, 0, once.capacity());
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

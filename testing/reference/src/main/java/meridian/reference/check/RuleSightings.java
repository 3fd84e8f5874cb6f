package meridian.reference.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.protocol.sbe.InstrumentUpdateDecoder;
import meridian.reference.check.Violations.Kind;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;

/**
 * Every sign of which rules a book was on: the feed announces them, and a replace that only lowers the quantity shows
 * them by keeping or losing its place. Put in order, a book's signs may change only at an announcement.
 */
final class RuleSightings {
    private static final int VERSION_MASK = 0xFF;
    private static final int UNANNOUNCED = 0x100;

    private final Map<Integer, LongArrayList> stampsByInstrument = new HashMap<>();

    void onFeed(DirectBuffer message) {
        if (Messages.template(message) == InstrumentUpdateDecoder.TEMPLATE_ID) {
            InstrumentUpdateDecoder update = Messages.read(new InstrumentUpdateDecoder(), message);
            add(update.instrumentId(), update.sequence(), update.rules());
        }
    }

    void onSign(int instrumentId, long sequence, int version) {
        add(instrumentId, sequence, version | UNANNOUNCED);
    }

    synchronized List<Verdict.Switch> switches(Violations violations) {
        Map<Long, Integer> booksByBoundary = new TreeMap<>();
        stampsByInstrument.forEach((instrumentId, list) -> {
            long[] stamps = list.toLongArray();
            Arrays.sort(stamps);
            for (int index = 1; index < stamps.length; index++) {
                long stamp = stamps[index];
                if (((stamp ^ stamps[index - 1]) & VERSION_MASK) == 0) {
                    continue;
                }
                if ((stamp & UNANNOUNCED) == 0) {
                    booksByBoundary.merge(stamp, 1, Integer::sum);
                } else {
                    violations.add(
                            Kind.SWITCH,
                            "book %d went over to rules %d at record %d with no announcement",
                            instrumentId,
                            stamp & VERSION_MASK,
                            Stamp.sequence(stamp));
                }
            }
        });
        List<Verdict.Switch> switches = new ArrayList<>();
        booksByBoundary.forEach(
                (stamp, books) -> switches.add(new Verdict.Switch(Stamp.sequence(stamp), Stamp.detail(stamp), books)));
        return switches;
    }

    private synchronized void add(int instrumentId, long sequence, int detail) {
        stampsByInstrument
                .computeIfAbsent(instrumentId, unused -> new LongArrayList())
                .addLong(Stamp.of(sequence, detail));
    }
}

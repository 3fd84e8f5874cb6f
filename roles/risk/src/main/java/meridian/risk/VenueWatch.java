package meridian.risk;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import meridian.core.Core;
import meridian.core.view.InstrumentView;
import meridian.platform.Admin;
import meridian.replica.ReplicaContext;

/** Shows operators the two things about prices and money that only they can put right. */
final class VenueWatch {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Core core;
    private final Admin admin;
    // The admin port outlives this role and must not keep its core in memory, so it holds only these.
    private final AtomicLong insuranceFund = new AtomicLong();
    private final AtomicLong suspectPrices = new AtomicLong();
    private final long[] suspectPricesByInstrument = new long[Core.MAX_INSTRUMENT_ID + 1];
    private long lookedNanos;

    VenueWatch(ReplicaContext replica) {
        core = replica.core();
        admin = replica.node().admin();
        lookedNanos = replica.node().clock().nanoTime();
        insuranceFund.set(core.insuranceFund());
        takeNewSuspects(); // Those before this role opened are no news.
        admin.gauge("insurance_fund", "In atoms of the margin asset", insuranceFund::get);
        admin.gauge("suspect_prices", "Index prices that the venue has ever held to be suspect", suspectPrices::get);
    }

    void poll(long nowNanos) {
        if (nowNanos - lookedNanos < INTERVAL_NANOS) {
            return;
        }
        lookedNanos = nowNanos;
        insuranceFund.set(core.insuranceFund());
        if (core.suspectPrices() != suspectPrices.get()) {
            admin.event("suspect_index", core.sequence(), String.join(", ", takeNewSuspects()));
        }
    }

    /** The symbols of the instruments that have had a suspect price since the last call. */
    private List<String> takeNewSuspects() {
        suspectPrices.set(core.suspectPrices());
        List<String> symbols = new ArrayList<>();
        for (int id = 1; id <= Core.MAX_INSTRUMENT_ID; id++) {
            InstrumentView instrument = core.instrument(id);
            if (instrument != null && instrument.suspectPrices() != suspectPricesByInstrument[id]) {
                suspectPricesByInstrument[id] = instrument.suspectPrices();
                symbols.add(instrument.listing().symbol());
            }
        }
        return symbols;
    }
}

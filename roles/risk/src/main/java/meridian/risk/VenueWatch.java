package meridian.risk;

import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.core.view.InstrumentView;
import meridian.platform.Admin;
import meridian.replica.ReplicaContext;

/** Shows operators the two things about prices and money that only they can put right. */
final class VenueWatch {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** @param suspects the instruments that have ever had a suspect price; left out if there has been no new one */
    private record Seen(long insuranceFund, long suspectPrices, InstrumentView[] suspects) {}

    private final ReplicaContext replica;
    private final Admin admin;
    // The admin port outlives this role and must not keep its output in memory, so it holds only these.
    private final AtomicLong insuranceFund = new AtomicLong();
    private final AtomicLong suspectPrices = new AtomicLong();
    private final Map<String, Long> suspectPricesBySymbol = new HashMap<>();
    private long lookedNanos;
    private boolean looking;

    VenueWatch(ReplicaContext replica) {
        this.replica = replica;
        admin = replica.node().admin();
        admin.gauge("insurance_fund", "In atoms of the margin asset", insuranceFund::get);
        admin.gauge("suspect_prices", "Index prices that the venue has ever held to be suspect", suspectPrices::get);
        look(replica.node().clock().nanoTime(), false); // Suspects from before this role opened are no news.
    }

    void poll(long nowNanos) {
        if (!looking && nowNanos - lookedNanos >= INTERVAL_NANOS) {
            look(nowNanos, true);
        }
    }

    private void look(long nowNanos, boolean reports) {
        lookedNanos = nowNanos;
        looking = true;
        long known = suspectPrices.get();
        replica.ask(core -> see(core, known), seen -> onSeen(seen, reports));
    }

    private static Seen see(Core core, long knownSuspectPrices) {
        int lastId = core.suspectPrices() == knownSuspectPrices ? 0 : Core.MAX_INSTRUMENT_ID;
        InstrumentView[] suspects = IntStream.rangeClosed(1, lastId)
                .mapToObj(core::instrument)
                .filter(instrument -> instrument != null && instrument.suspectPrices() > 0)
                .toArray(InstrumentView[]::new);
        return new Seen(core.insuranceFund(), core.suspectPrices(), suspects);
    }

    private void onSeen(Seen seen, boolean reports) {
        looking = false;
        insuranceFund.set(seen.insuranceFund());
        suspectPrices.set(seen.suspectPrices());
        StringJoiner news = new StringJoiner(", ");
        for (InstrumentView suspect : seen.suspects()) {
            Long before = suspectPricesBySymbol.put(suspect.listing().symbol(), suspect.suspectPrices());
            if (before == null || before != suspect.suspectPrices()) {
                news.add(suspect.listing().symbol());
            }
        }
        if (reports && news.length() > 0) {
            admin.event("suspect_index", replica.certified(), news.toString());
        }
    }
}

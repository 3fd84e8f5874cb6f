package meridian.replica.serve;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import meridian.core.Core;
import meridian.core.view.FeedView;
import meridian.core.view.InstrumentView;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.replica.ReplicaContext;

/** Keeps the fact {@code books} of a replica's status, which names the books that would not take an ordinary order. */
public final class BookStates {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** An open perpetual whose index is stale, suspect or short of its quorum. Every other limit is an {@link InstrumentStatus}. */
    private static final String UNPRICED = "Unpriced";

    private final ReplicaContext replica;

    /** The admin port outlives a role and must not keep its core in memory, so it holds only this. */
    private final AtomicReference<Map<String, ?>> shown = new AtomicReference<>(Map.of());

    private long lookedNanos;
    private boolean looking;

    public BookStates(ReplicaContext replica) {
        this.replica = replica;
        lookedNanos = replica.node().clock().nanoTime();
        replica.node().admin().fact("books", shown::get);
    }

    public void poll(long nowNanos) {
        if (!looking && nowNanos - lookedNanos >= INTERVAL_NANOS) {
            lookedNanos = nowNanos;
            looking = true;
            replica.ask(BookStates::see, seen -> {
                looking = false;
                shown.set(seen);
            });
        }
    }

    private static Map<String, ?> see(Core core) {
        Map<String, List<String>> symbolsByLimit = new TreeMap<>();
        int listed = 0;
        int perpetuals = 0;
        for (int id = 1; id <= Core.MAX_INSTRUMENT_ID; id++) {
            InstrumentView book = core.instrument(id);
            if (book == null || book.status() == InstrumentStatus.Delisted) {
                continue;
            }
            boolean perpetual = book.listing().kind() == InstrumentKind.Perpetual;
            boolean open = book.status() == InstrumentStatus.Open;
            listed++;
            perpetuals += perpetual ? 1 : 0;
            if (!open || (perpetual && isUnpriced(book))) {
                symbolsByLimit
                        .computeIfAbsent(open ? UNPRICED : book.status().name(), limit -> new ArrayList<>())
                        .add(book.listing().symbol());
            }
        }
        return Map.of(
                "sequence", core.sequence(), "listed", listed, "perpetuals", perpetuals, "limits", symbolsByLimit);
    }

    private static boolean isUnpriced(InstrumentView book) {
        return book.staleIndex()
                || book.feeds().stream().filter(FeedView::fresh).count() < book.quorum();
    }
}

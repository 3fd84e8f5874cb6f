package meridian.reference.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import meridian.protocol.sbe.Side;

/** One perpetual's holders in the order of section 8. Those that have traded are sorted in only when somebody asks. */
final class LargestHolders {
    private static final Comparator<Entry> LARGEST_FIRST =
            Comparator.<Entry>comparingLong(entry -> -Math.abs(entry.size)).thenComparingInt(entry -> entry.account.id);

    private final Instrument instrument;
    private final NavigableSet<Entry> longs = new TreeSet<>(LARGEST_FIRST);
    private final NavigableSet<Entry> shorts = new TreeSet<>(LARGEST_FIRST);

    /** With the sizes under which they are sorted. */
    private final List<Entry> traded = new ArrayList<>();

    private record Entry(Account account, long size) {}

    LargestHolders(Instrument instrument) {
        this.instrument = instrument;
    }

    void beforeFill(Account account, Position position) {
        if (!position.awaitsSorting) {
            position.awaitsSorting = true;
            traded.add(new Entry(account, position.size));
        }
    }

    /** The holder of the largest position that a fill on this side would reduce. There must be one. */
    Account reducedBy(Side side) {
        for (Entry old : traded) {
            Position position = old.account.position(instrument);
            position.awaitsSorting = false;
            (old.size > 0 ? longs : shorts).remove(old);
            if (position.size != 0) {
                (position.size > 0 ? longs : shorts).add(new Entry(old.account, position.size));
            }
        }
        traded.clear();
        return (side == Side.Sell ? longs : shorts).first().account;
    }
}

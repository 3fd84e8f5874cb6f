package meridian.reference.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import meridian.protocol.sbe.RejectReason;

/** Section 13, "The memory of tags". An entry is only what is to be done when it is forgotten. */
final class TagPages {
    enum Kind {
        UNTRADED,
        TRADED,
        MOVES,
        UNPLACED
    }

    private record Name(int sessionId, Kind kind) {}

    private static final class Series {
        final Session session;
        final Kind kind;
        final Queue<Page> kept = new ArrayDeque<>(1);
        Page open = new Page(this);

        Series(Session session, Kind kind) {
            this.session = session;
            this.kind = kind;
        }

        long keptWeight() {
            return (kind == Kind.UNTRADED || kind == Kind.UNPLACED ? 8L : 1L) * kept.size();
        }
    }

    private static final class Page {
        final Series series;
        final List<Runnable> entries = new ArrayList<>(7);
        int words;
        long timeNanos;
        long runningNanos;

        Page(Series series) {
            this.series = series;
        }
    }

    private static final long MILLISECOND = Numbers.SECOND / 1_000;
    private static final Comparator<Series> OF_EQUALS =
            Comparator.<Series>comparingInt(series -> series.session.id).thenComparing(series -> series.kind);

    private final Venue venue;
    private final Map<Name, Series> allSeries = new HashMap<>();
    private final Queue<Page> queue = new ArrayDeque<>();
    private final Map<Account, Integer> queuedByAccount = new HashMap<>();
    private final NavigableSet<Series> heaviestFirst = new TreeSet<>(
            Comparator.<Series>comparingLong(series -> -series.keptWeight()).thenComparing(OF_EQUALS));
    private final Map<Account, Long> horizonsMillis = new HashMap<>();
    private long everyHorizonMillis;
    private long keptPages;
    private long placesAtTick;

    TagPages(Venue venue) {
        this.venue = venue;
    }

    long horizonMillis(Account account) {
        return Math.max(everyHorizonMillis, horizonsMillis.getOrDefault(account, 0L));
    }

    void raiseEveryHorizon() {
        everyHorizonMillis = Math.max(everyHorizonMillis, (venue.nowNanos - 120 * Numbers.SECOND) / MILLISECOND);
    }

    int queued() {
        return queue.size();
    }

    boolean hasPlace(Account account, boolean reduceOnly) {
        int own = queuedByAccount.getOrDefault(account, 0);
        long limit = reduceOnly ? 15 * places() / 16 : 14 * places() / 16;
        return own == 0 || own < 6 * (limit - queue.size());
    }

    void checkPlace(Account account, boolean reduceOnly) {
        venue.check(hasPlace(account, reduceOnly), RejectReason.VenueFull, Case.NO_PLACE_ON_TAG_PAGES);
    }

    void write(Session session, Kind kind, int words, Runnable whenForgotten) {
        Series series = allSeries.computeIfAbsent(new Name(session.id, kind), first -> new Series(session, kind));
        if (series.open.words + words > 28) {
            if (kind == Kind.UNPLACED) {
                venue.count(Case.UNPLACED_PAGE_KEPT);
                keep(series.open);
            } else {
                queue.add(series.open);
                queuedByAccount.merge(session.account, 1, Integer::sum);
            }
            round();
            round();
            series.open = new Page(series);
        }
        series.open.words += words;
        series.open.timeNanos = venue.nowNanos;
        series.open.runningNanos = venue.runningNanos;
        series.open.entries.add(whenForgotten);
    }

    void onTick() {
        long room = venue.memory.room();
        placesAtTick = Math.min(room / 2, room - venue.memory.footprint()) / 384 - allSeries.size();
        venue.countIf(hasTooMany(), Case.TAG_PAGES_GIVE_ROOM_BACK);
        for (int rounds = 0; rounds < 1_000 && (firstIsDue() || hasTooMany()); rounds++) {
            round();
        }
    }

    private long places() {
        return Math.max(placesAtTick, venue.memory.room() / 32 / 384);
    }

    private boolean hasTooMany() {
        return queue.size() + keptPages > places() && keptPages > places() / 16;
    }

    private boolean firstIsDue() {
        return !queue.isEmpty() && venue.runningNanos - queue.element().runningNanos > 300 * Numbers.SECOND;
    }

    private void round() {
        if (firstIsDue()) {
            venue.count(Case.TAG_PAGE_KEPT_FOR_ITS_AGE);
            Page first = queue.remove();
            queuedByAccount.merge(first.series.session.account, -1, Integer::sum);
            keep(first);
        }
        if (hasTooMany()) {
            Series heaviest = heaviestFirst.first();
            Page oldest = heaviest.kept.element();
            changeKept(heaviest, heaviest.kept::remove);
            keptPages--;
            oldest.entries.forEach(Runnable::run);
            if (heaviest.kind != Kind.MOVES) {
                horizonsMillis.merge(heaviest.session.account, oldest.timeNanos / MILLISECOND, Math::max);
            }
            venue.count(heaviest.kind == Kind.UNTRADED ? Case.UNTRADED_PAGE_FORGOTTEN : Case.OTHER_PAGE_FORGOTTEN);
        }
    }

    private void keep(Page page) {
        changeKept(page.series, () -> page.series.kept.add(page));
        keptPages++;
    }

    private void changeKept(Series series, Runnable change) {
        heaviestFirst.remove(series);
        change.run();
        heaviestFirst.add(series);
    }
}

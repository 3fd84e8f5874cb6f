package meridian.reference.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;

/** Section 13, "The memory of tags". An entry is only what is to be done when it is forgotten. */
final class TagPages {
    enum Kind {
        UNTRADED,
        TRADED,
        MOVES
    }

    private record Name(int sessionId, Kind kind) {}

    private static final class Series {
        final Session session;
        final Kind kind;
        final Queue<Page> queued = new ArrayDeque<>(1);
        final Queue<Page> kept = new ArrayDeque<>(1);
        Page open = new Page(this);

        Series(Session session, Kind kind) {
            this.session = session;
            this.kind = kind;
        }

        long keptWeight() {
            return (kind == Kind.UNTRADED ? 8L : 1L) * kept.size();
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
    private final Set<Page> queue = new LinkedHashSet<>();
    /** The same pages, by whether they are untraded. */
    private final Map<Boolean, Set<Page>> queueByKind =
            Map.of(true, new LinkedHashSet<>(), false, new LinkedHashSet<>());

    private final NavigableSet<Series> mostQueuedFirst = new TreeSet<>(
            Comparator.<Series>comparingInt(series -> -series.queued.size()).thenComparing(OF_EQUALS));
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

    void write(Session session, Kind kind, int words, Runnable whenForgotten) {
        Series series = allSeries.computeIfAbsent(new Name(session.id, kind), first -> new Series(session, kind));
        if (series.open.words + words > 28) {
            queue.add(series.open);
            queueByKind.get(kind == Kind.UNTRADED).add(series.open);
            change(series, () -> series.queued.add(series.open));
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
        if (hasTooMany()) {
            venue.count(Case.TAG_PAGES_GIVE_ROOM_BACK);
            for (int rounds = 0; rounds < 1_000; rounds++) {
                round();
            }
        }
    }

    private long places() {
        return Math.max(placesAtTick, venue.memory.room() / 32 / 384);
    }

    private boolean hasTooMany() {
        return queue.size() + keptPages > places();
    }

    private void round() {
        Page first = queue.isEmpty() ? null : queue.iterator().next();
        if (first != null && venue.runningNanos - first.runningNanos > 300 * Numbers.SECOND) {
            venue.count(Case.TAG_PAGE_KEPT_FOR_ITS_AGE);
            keepFirstOf(first.series);
        } else if (first != null && queue.size() > 3 * places() / 4) {
            Series most = mostQueuedFirst.first();
            boolean floods = most.queued.size() > places() / 16;
            venue.count(floods ? Case.TAG_PAGE_OF_BUSIEST_KEPT : Case.FIRST_TAG_PAGE_KEPT_EARLY);
            Set<Page> ofLargerKind = queueByKind.get(
                    queueByKind.get(true).size() >= queueByKind.get(false).size());
            keepFirstOf(floods ? most : ofLargerKind.iterator().next().series);
        }
        if (hasTooMany()) {
            Series heaviest = heaviestFirst.first();
            Page oldest = heaviest.kept.element();
            change(heaviest, heaviest.kept::remove);
            keptPages--;
            oldest.entries.forEach(Runnable::run);
            if (heaviest.kind != Kind.MOVES) {
                horizonsMillis.merge(heaviest.session.account, oldest.timeNanos / MILLISECOND, Math::max);
            }
            venue.count(heaviest.kind == Kind.UNTRADED ? Case.UNTRADED_PAGE_FORGOTTEN : Case.OTHER_PAGE_FORGOTTEN);
        }
    }

    private void keepFirstOf(Series series) {
        queue.remove(series.queued.element());
        queueByKind.get(series.kind == Kind.UNTRADED).remove(series.queued.element());
        change(series, () -> series.kept.add(series.queued.remove()));
        keptPages++;
    }

    private void change(Series series, Runnable change) {
        mostQueuedFirst.remove(series);
        heaviestFirst.remove(series);
        change.run();
        mostQueuedFirst.add(series);
        heaviestFirst.add(series);
    }
}

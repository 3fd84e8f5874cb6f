package meridian.reference.model;

import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.RejectReason;

/** Clients' own names for their orders (section 13). */
final class Tags {
    private static final int MAX_PER_TICK = 10_000;

    final TagPages pages;

    private final Venue venue;
    private final Map<Account, Map<String, Order>> byAccount = new HashMap<>();
    private final Map<Account, Map<String, Order>> lastNames = new HashMap<>();
    private final Map<Account, Map<String, Refusal>> refusals = new HashMap<>();
    private final Queue<Ended> ended = new ArrayDeque<>();
    /** By session ID, oldest first. */
    private final Map<Integer, Queue<Ended>> kept = new HashMap<>();
    /** Their IDs. Each is taken out while its number of tags changes. */
    private final NavigableSet<Integer> mostKeptFirst = new TreeSet<>(
            Comparator.<Integer>comparingInt(id -> -kept.get(id).size()).thenComparingInt(id -> id));

    /** Null unless ends are being held back. */
    private List<Order> heldBack;

    private long keptCount;
    // Neither of these counts the kept ones.
    private final Map<Account, Integer> countByAccount = new HashMap<>();
    private long count;

    private record Ended(Account account, int sessionId, String tag, long dueNanos) {}

    /** A rejection that has taken a tag. */
    static final class Refusal {
        final Rejection rejection;
        final int faultyTag;

        /** The tag of the order that a rejected FIX replace named, or null. */
        String standsFor;

        /** Its entries that are not yet forgotten. */
        private final Set<TagPages.Kind> entries = EnumSet.noneOf(TagPages.Kind.class);

        Refusal(Rejection rejection, int faultyTag) {
            this.rejection = rejection;
            this.faultyTag = faultyTag;
        }

        boolean isOnlyUnplaced() {
            return entries.equals(Set.of(TagPages.Kind.UNPLACED));
        }
    }

    Tags(Venue venue) {
        this.venue = venue;
        this.pages = new TagPages(venue);
    }

    /** The field without the zeros at its end. */
    static String text(IntUnaryOperator byteAt) {
        int length = ExtendedOrderDecoder.tagLength();
        while (length > 0 && byteAt.applyAsInt(length - 1) == 0) {
            length--;
        }
        return new String(
                IntStream.range(0, length)
                        .map(index -> byteAt.applyAsInt(index) & 0xFF)
                        .toArray(),
                0,
                length);
    }

    static boolean isValid(String text) {
        return text.chars().allMatch(each -> between(each, 33, 126));
    }

    /** The order that took the tag, or null unless the account has it from one. */
    Order takerOf(Account account, String text) {
        Order taker = of(account).get(text);
        return taker == null || taker.isForgotten
                ? lastNames.getOrDefault(account, Map.of()).get(text)
                : taker;
    }

    /** Null unless the account has the tag from a rejection. */
    Refusal refusalOf(Account account, String text) {
        return refusals.getOrDefault(account, Map.of()).get(text);
    }

    /** The request's {@code origClOrdId}, or the tag for which that stands. */
    String original(Account account, FixRequestDecoder request) {
        String text = text(request::origClOrdId);
        Refusal refusal = refusalOf(account, text);
        if (refusal == null || refusal.standsFor == null) {
            return text;
        }
        venue.count(Case.FIX_TAG_STANDS_FOR_ANOTHER);
        return refusal.standsFor;
    }

    /** After a FIX cancel or replace that was not rejected. */
    void addLastName(Account account, String text, String earlierText) {
        Order order = takerOf(account, earlierText);
        boolean isFree =
                !text.isEmpty() && isValid(text) && takerOf(account, text) == null && refusalOf(account, text) == null;
        if (venue.finalVersion >= 6 && isFree && order != null && order.open == 0) {
            venue.count(Case.FIX_CHANGE_NAMES_ENDED_ORDER);
            Map<String, Order> own = lastNames.computeIfAbsent(account, first -> new HashMap<>());
            own.put(text, order);
            pages.write(
                    order.session,
                    order.filled > 0 ? TagPages.Kind.TRADED : TagPages.Kind.UNTRADED,
                    order.filled > 0 || order.id >= 1L << 48 || order.ref >= 1L << 37 ? 7 : 4,
                    () -> own.remove(text));
        }
    }

    /** Writes an entry for the rejection. */
    void refuse(Session session, String text, Refusal refusal, boolean hasPlace) {
        Map<String, Refusal> own = refusals.computeIfAbsent(session.account, first -> new HashMap<>());
        own.put(text, refusal);
        TagPages.Kind kind = hasPlace ? TagPages.Kind.UNTRADED : TagPages.Kind.UNPLACED;
        refusal.entries.add(kind);
        pages.write(session, kind, refusal.standsFor == null ? 4 : 8, () -> {
            refusal.entries.remove(kind);
            if (refusal.entries.isEmpty()) {
                own.remove(text);
            }
        });
    }

    /** @param mayLast whether the order has a trigger, or is GoodTillCancel or PostOnly */
    void check(Account account, String text, boolean mayLast, boolean reduceOnly) {
        venue.requireFinal(4);
        require(isValid(text), RejectReason.InvalidField);
        Order earlier = takerOf(account, text);
        if (earlier != null) {
            venue.countIf(earlier.open == 0, Case.TAG_OF_ENDED_ORDER_REPEATED);
            throw new Rejection(RejectReason.DuplicateTag, earlier.id, earlier.session.id, earlier.ref);
        }
        require(refusalOf(account, text) == null, RejectReason.DuplicateTag);
        if (venue.finalVersion < 6) {
            checkRoom(account);
            return;
        }
        pages.checkPlace(account, reduceOnly);
        if (mayLast) {
            venue.memory.checkExtra(this::countOneMore);
        }
    }

    void checkRoomToRename(Order order) {
        if (hasOlderRules(order)) {
            checkRoom(order.account);
        } else {
            pages.checkPlace(order.account, order.reduceOnly);
        }
    }

    private boolean hasOlderRules(Order order) {
        return venue.finalVersion < 6 || order.wasRenamedBeforeSix;
    }

    private void checkRoom(Account account) {
        venue.check(
                countByAccount.getOrDefault(account, 0)
                        < 3 * (venue.memory.room() / (venue.finalVersion >= 5 ? 400 : 640) - count),
                RejectReason.VenueFull,
                Case.NO_PLACE_FOR_TAG);
        venue.memory.checkExtra(this::countOneMore);
    }

    void take(Order order, String text, boolean mayLast) {
        if (mayLast || venue.finalVersion < 6) {
            venue.memory.apply(this::countOneMore);
        }
        count++;
        countByAccount.merge(order.account, 1, Integer::sum);
        order.tag = text;
        byAccount.computeIfAbsent(order.account, first -> new HashMap<>()).put(text, order);
    }

    /** Follows every replace. One by FIX gives the order a new tag. */
    void onReplaced(Order order) {
        if (venue.fixMessage != null) {
            venue.count(Case.FIX_REPLACED);
            end(order, false);
            order.wasRenamed = true;
            order.wasRenamedBeforeSix |= venue.finalVersion < 6;
            venue.countIf(venue.finalVersion >= 6 && order.wasRenamedBeforeSix, Case.RENAMED_UNDER_OLDER_RULES);
            take(order, text(venue.fixMessage.fields()::clOrdId), true);
        }
    }

    void end(Order order) {
        if (heldBack == null) {
            end(order, true);
        } else {
            heldBack.add(order);
        }
    }

    /** The tags of the orders that the first step ends do so only after the second, which cancels their partners. */
    void endAfterPartners(Runnable ending, Runnable cancellingPartners) {
        List<Order> orders = new ArrayList<>(2);
        heldBack = orders;
        ending.run();
        heldBack = null;
        cancellingPartners.run();
        orders.forEach(this::end);
    }

    private void end(Order order, boolean isLast) {
        if (!hasOlderRules(order)) {
            count--;
            countByAccount.merge(order.account, -1, Integer::sum);
            boolean isLong = order.filled > 0 || order.wasRenamed || order.id >= 1L << 48 || order.ref >= 1L << 37;
            String text = order.tag;
            pages.write(
                    order.session,
                    order.filled > 0 ? TagPages.Kind.TRADED : TagPages.Kind.UNTRADED,
                    isLast && isLong ? 7 : 4,
                    () -> {
                        order.isForgotten |= isLast;
                        of(order.account).remove(text, order);
                    });
            return;
        }
        ended.add(new Ended(
                order.account,
                order.session.id,
                order.tag,
                venue.runningNanos + (venue.finalVersion >= 5 ? 300 : 120) * Numbers.SECOND));
    }

    void onTick() {
        if (venue.finalVersion >= 6) {
            pages.onTick();
        }
        for (int taken = 0;
                taken < MAX_PER_TICK && !ended.isEmpty() && venue.runningNanos > ended.peek().dueNanos;
                taken++) {
            Ended due = ended.remove();
            count--;
            countByAccount.merge(due.account, -1, Integer::sum);
            if (venue.finalVersion >= 5) {
                keep(due);
            } else {
                forget(due);
            }
        }
    }

    private void keep(Ended due) {
        Queue<Ended> own = kept.computeIfAbsent(due.sessionId, first -> new ArrayDeque<>());
        if (own.size() == 4_096) {
            forgetOldestOf(due.sessionId);
        }
        for (int times = 0; times < 2 && keptCount >= venue.memory.room() / 4_096; times++) {
            venue.count(Case.KEPT_TAG_DISPLACED);
            forgetOldestOf(mostKeptFirst.first());
        }
        mostKeptFirst.remove(due.sessionId);
        own.add(due);
        mostKeptFirst.add(due.sessionId);
        keptCount++;
    }

    private void forgetOldestOf(int sessionId) {
        mostKeptFirst.remove(sessionId);
        forget(kept.get(sessionId).remove());
        mostKeptFirst.add(sessionId);
        keptCount--;
    }

    private void forget(Ended tag) {
        of(tag.account).remove(tag.tag);
        venue.count(Case.TAG_FORGOTTEN);
        if (venue.finalVersion >= 6) {
            pages.raiseEveryHorizon();
        }
    }

    private Map<String, Order> of(Account account) {
        return byAccount.getOrDefault(account, Map.of());
    }

    private void countOneMore(Memory.Counts counts) {
        counts.mostTags = Math.max(counts.mostTags, count + 1);
    }
}

package meridian.frontend.web;

import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.client.OrderName;
import meridian.client.query.VenueTimelines;
import meridian.history.read.OrderState;
import meridian.protocol.TimelineName;

/**
 * The API's names for orders, executions and places in a list. A venue that has lost history uses the lost numbers again, so a name ends in
 * the timeline in which its number was given, as in drop copy. That is left out in the timeline with which the venue was founded.
 *
 * @param acceptances the records that accepted some orders, which name them even if the venue has forgotten their timelines
 */
record Ids(VenueTimelines timelines, Map<OrderState.Id, Long> acceptances) {
    private static final String TIMELINE = "((?:-[0-9A-F]{10})?)";
    private static final Pattern ORDER = Pattern.compile("([1-9][0-9]{0,5})-([1-9][0-9]{0,17})" + TIMELINE);
    private static final Pattern CURSOR = Pattern.compile("([-0-9_]+)_c" + TIMELINE);

    Ids(VenueTimelines timelines) {
        this(timelines, Map.of());
    }

    /** Whether only the order's own record can show if the request has its ID right. */
    boolean cannotJudge(Query request) {
        return claimedBy(request)
                .anyMatch(id -> mayBeForgotten(id)
                        && !order(id.sessionId(), id.orderRef()).equals(request.text("orderId")));
    }

    /** The order that the request's {@code orderId} stands for if its timeline is right, or none. */
    static Stream<OrderState.Id> claimedBy(Query request) {
        return request.has("orderId") ? parse(request.text("orderId")).stream() : Stream.empty();
    }

    private static Optional<OrderState.Id> parse(String orderId) {
        Matcher parts = ORDER.matcher(orderId);
        return parts.matches()
                ? Optional.of(new OrderState.Id(Integer.parseInt(parts.group(1)), Long.parseLong(parts.group(2))))
                : Optional.empty();
    }

    boolean mayBeForgotten(OrderState.Id id) {
        return timelines.mayHaveForgotten(id.sessionId(), id.orderRef());
    }

    /** Empty for an order that the venue has made. */
    String order(int sessionId, long orderRef) {
        return orderAcceptedBy(
                acceptances.getOrDefault(new OrderState.Id(sessionId, orderRef), 0L), sessionId, orderRef);
    }

    /** @param accepted the number of that record, or 0 if it is not known */
    String orderAcceptedBy(long accepted, int sessionId, long orderRef) {
        long timeline = accepted != 0 && timelines.mayHaveForgotten(sessionId, orderRef)
                ? timelines.ofRecord(accepted)
                : timelines.ofOrder(sessionId, orderRef);
        return orderRef == 0 ? "" : sessionId + "-" + orderRef + ending(timeline);
    }

    OrderName orderNamed(String orderId) {
        OrderState.Id id = parse(orderId).orElseThrow(Rejections::noSuchOrder);
        if (Stream.of(this, new Ids(timelines))
                .noneMatch(ids -> ids.order(id.sessionId(), id.orderRef()).equals(orderId))) {
            throw Rejections.lostOrder();
        }
        return OrderName.of(id.sessionId(), id.orderRef());
    }

    /** For an execution or an entry of the ledger, which that record has made. */
    String madeBy(long sequence, Object number) {
        return number + ending(timelines.ofRecord(sequence));
    }

    String cursor(LongStream numbers) {
        return numbers.mapToObj(Long::toString)
                .collect(Collectors.joining("_", "", "_c" + ending(timelines.present())));
    }

    /** Empty if the request has no cursor. */
    Optional<long[]> cursorIn(Query request, int leastNumbers) {
        if (!request.has("cursor")) {
            return Optional.empty();
        }
        Refusal foreign = Refusal.badParameter("cursor must be the nextPageCursor of an answer to this request");
        Matcher parts = CURSOR.matcher(request.text("cursor"));
        if (!parts.matches()) {
            throw foreign;
        }
        if (!hasLostNothingSince(parts.group(2))) {
            throw Refusal.historyLost(
                    "the venue has lost history since it gave this cursor; begin again with the first page");
        }
        try {
            long[] numbers = Stream.of(parts.group(1).split("_", -1))
                    .mapToLong(Long::parseLong)
                    .toArray();
            if (numbers.length < leastNumbers) {
                throw foreign;
            }
            return Optional.of(numbers);
        } catch (NumberFormatException e) {
            throw foreign;
        }
    }

    private boolean hasLostNothingSince(String timelineEnding) {
        long resumedAt = timelines
                .newestAfterLoss()
                .map(VenueTimelines.Timeline::firstSequence)
                .orElse(0L);
        return timelineEnding.equals(ending(timelines.present()))
                || timelines.all().stream()
                        .anyMatch(timeline -> timeline.firstSequence() >= resumedAt
                                && timelineEnding.equals(ending(timeline.name())));
    }

    private String ending(long timeline) {
        return timeline == TimelineName.NONE || timeline == timelines.ofRecord(1)
                ? ""
                : "-" + TimelineName.format(timeline);
    }
}

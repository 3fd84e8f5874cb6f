package meridian.frontend.web;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.client.OrderName;
import meridian.client.query.VenueTimelines;
import meridian.protocol.TimelineName;

/**
 * The API's names for orders, executions and places in a list. A venue that has lost history uses the lost numbers again, so a name ends in
 * the timeline in which its number was given, as in drop copy. That is left out in the timeline with which the venue was founded.
 */
record Ids(VenueTimelines timelines) {
    private static final String TIMELINE = "((?:-[0-9A-F]{10})?)";
    private static final Pattern ORDER = Pattern.compile("([1-9][0-9]{0,5})-([1-9][0-9]{0,17})" + TIMELINE);
    private static final Pattern CURSOR = Pattern.compile("([-0-9_]+)_c" + TIMELINE);

    /** Empty for an order that the venue has made. */
    String order(int sessionId, long orderRef) {
        return orderRef == 0 ? "" : sessionId + "-" + orderRef + ending(timelines.ofOrder(sessionId, orderRef));
    }

    OrderName orderNamed(String orderId) {
        Matcher parts = ORDER.matcher(orderId);
        if (!parts.matches()) {
            throw Rejections.noSuchOrder();
        }
        OrderName name = OrderName.of(Integer.parseInt(parts.group(1)), Long.parseLong(parts.group(2)));
        if (!order(name.sessionId(), name.orderRef()).equals(orderId)) {
            throw Rejections.lostOrder();
        }
        return name;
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

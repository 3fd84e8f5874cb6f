package meridian.client.query;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.protocol.Quotes;
import meridian.protocol.TimelineName;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.RequestsEndReportDecoder;
import meridian.protocol.sbe.TimelineReportDecoder;

/**
 * The timelines of the venue's history, oldest first. There are none before cluster version 4. Timelines are given by their {@link TimelineName}.
 *
 * @param endsBySession newest first, and only for the account that was asked about
 */
public record VenueTimelines(List<Timeline> all, Map<Integer, List<RequestsEnd>> endsBySession) {
    /** @param followsALoss it began with a restore, a promotion, or records that were given up */
    public record Timeline(long name, long firstSequence, long startedNanos, boolean followsALoss) {
        static Timeline of(TimelineReportDecoder report) {
            return new Timeline(
                    report.timeline(), report.firstSequence(), report.startedAt(), report.followsLoss() == Flag.Yes);
        }
    }

    /** @param timelineNumber its place among all, from 1 */
    public record RequestsEnd(int sessionId, int timelineNumber, long lastClientOrderId) {
        static RequestsEnd of(RequestsEndReportDecoder report) {
            return new RequestsEnd(report.sessionId(), report.timelineNumber(), report.lastClientOrderId());
        }
    }

    static VenueTimelines of(Replies replies) {
        return new VenueTimelines(
                replies.all(new TimelineReportDecoder(), Timeline::of),
                replies.all(new RequestsEndReportDecoder(), RequestsEnd::of).stream()
                        .collect(groupingBy(RequestsEnd::sessionId)));
    }

    public long present() {
        return ofRecord(Long.MAX_VALUE);
    }

    public long ofRecord(long sequence) {
        for (int index = all.size() - 1; index >= 0; index--) {
            if (all.get(index).firstSequence() <= sequence) {
                return all.get(index).name();
            }
        }
        return TimelineName.NONE;
    }

    /** The one in which that order was placed, or the present one if it is yet to be. */
    public long ofOrder(int sessionId, long orderRef) {
        long timeline = present();
        for (RequestsEnd end : endsOf(sessionId)) {
            if (Quotes.clientOrderIdOf(orderRef) <= end.lastClientOrderId()) {
                timeline = all.get(end.timelineNumber() - 1).name();
            }
        }
        return timeline;
    }

    /** Whether {@link #ofOrder(int, long)} may be too late a timeline, since a full venue forgets ends that name no open order. */
    public boolean mayHaveForgotten(int sessionId, long orderRef) {
        List<RequestsEnd> ends = endsOf(sessionId);
        for (int index = 0; index < ends.size(); index++) {
            if (ends.get(index).lastClientOrderId() < Quotes.clientOrderIdOf(orderRef)) {
                return index > 0
                        && ends.get(index - 1).timelineNumber()
                                > ends.get(index).timelineNumber() + 1;
            }
        }
        return false;
    }

    public Optional<Timeline> newestAfterLoss() {
        return all.stream().filter(Timeline::followsALoss).reduce((earlier, later) -> later);
    }

    public boolean wasOpenedBefore(int sessionId, Timeline timeline) {
        return endsOf(sessionId).stream().anyMatch(end -> end.timelineNumber() <= all.indexOf(timeline));
    }

    private List<RequestsEnd> endsOf(int sessionId) {
        return endsBySession.getOrDefault(sessionId, List.of());
    }
}

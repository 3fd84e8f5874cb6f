package meridian.operator.demo;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.client.Response;

/** Everything that one trader was told during the burst. */
final class Tally implements Consumer<Response> {
    private final List<Response> responses = new ArrayList<>();
    private int refusals;

    @Override
    public synchronized void accept(Response response) {
        responses.add(response);
    }

    /** An order that the library did not send has its outcome, but no ID. */
    synchronized void countRefusal() {
        refusals++;
    }

    synchronized <T extends Response> List<T> all(Class<T> type) {
        return responses.stream().filter(type::isInstance).map(type::cast).toList();
    }

    /** Whether the client order IDs of the outcomes count up from the first login's, with no gap and no repeat. */
    synchronized boolean hasOneOutcomeEach(int requests) {
        long first = all(Response.LoggedIn.class).get(0).nextClientOrderId();
        List<Response> outcomes = all(Response.class).stream()
                .filter(response -> response.clientOrderId() != 0)
                .toList();
        for (int i = 0; i < outcomes.size(); i++) {
            if (outcomes.get(i).clientOrderId() != first + i) {
                return false;
            }
        }
        return outcomes.size() + refusals == requests;
    }

    /** One for each request that was rejected, or that the library did not send. */
    private synchronized Stream<String> rejectionReasons() {
        return Stream.concat(
                all(Response.Rejected.class).stream()
                        .map(rejected -> rejected.reason().name()),
                Collections.nCopies(refusals, "not sent, because too many were waiting").stream());
    }

    /** Such as " (3 DeadlinePassed; 1 Overloaded)", or nothing if all were accepted. */
    static String whyRejected(Tally... tallies) {
        Map<String, Long> counts = Stream.of(tallies)
                .flatMap(Tally::rejectionReasons)
                .collect(Collectors.groupingBy(reason -> reason, TreeMap::new, Collectors.counting()));
        StringJoiner text = new StringJoiner("; ", " (", ")").setEmptyValue("");
        counts.forEach((reason, count) -> text.add("%,d %s".formatted(count, reason)));
        return text.toString();
    }

    List<Long> executionIds() {
        return all(Response.OrderFilled.class).stream()
                .map(Response.OrderFilled::executionId)
                .toList();
    }

    long feesPaid() {
        return all(Response.OrderFilled.class).stream()
                .mapToLong(Response.OrderFilled::fee)
                .sum();
    }
}

package meridian.operator.demo;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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

package meridian.frontend.web;

import java.util.Map;
import java.util.Optional;
import meridian.client.query.OwnOrder;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** What an amendment says of a stop's source and direction. It can change neither, so each must be what the stop has. */
record RepeatedTerms(Optional<TriggerSource> source, Optional<Boolean> rises) {
    /** In an amendment, ccxt passes its own words on. */
    private static final Map<String, Boolean> IS_RISING =
            Map.of("1", true, "ascending", true, "above", true, "2", false, "descending", false, "below", false);

    static RepeatedTerms of(Query change) {
        return new RepeatedTerms(
                Optional.ofNullable(change.choice("triggerBy", OrderRequests.SOURCES, null))
                        // ccxt sends LastPrice unasked with every new trigger.
                        .filter(source -> source != TriggerSource.LastTrade || !change.has("triggerPrice")),
                Optional.ofNullable(change.choice("triggerDirection", IS_RISING, null)));
    }

    boolean isEmpty() {
        return source.isEmpty() && rises.isEmpty();
    }

    void requireThoseOf(OwnOrder order) {
        boolean isStop = order.triggerKind() != TriggerKind.None;
        if (source.isPresent() && !(isStop && source.get() == order.triggerSource())) {
            throw unchangeable("triggerBy");
        }
        if (rises.isPresent()
                && !(isStop && rises.get() == AccountDocuments.rises(order.triggerKind(), order.side()))) {
            throw unchangeable("triggerDirection");
        }
    }

    private static Refusal unchangeable(String field) {
        return Refusal.badParameter("an amendment cannot change " + field + "; give the order's own, or leave it out");
    }
}

package meridian.frontend.web;

import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import meridian.platform.admin.MetricsPage;

/** What docs/web-server.md lists for Prometheus. For any thread. */
final class WebMetrics {
    final LongAdder slowReaders = new LongAdder();

    private final LongAdder answers = new LongAdder();
    private final LongAdder limited = new LongAdder();
    private final LongAdder unavailable = new LongAdder();
    private final LongAdder unknown = new LongAdder();

    /** @param refusal null for a success */
    void onAnswer(Refusal refusal) {
        answers.increment();
        if (refusal == null) {
            return;
        }
        if (refusal.retCode == Refusal.TOO_MANY) {
            limited.increment();
        } else if (refusal.leavesOutcomeUnknown()) {
            unknown.increment();
        } else if (refusal.isUnavailable()) {
            unavailable.increment();
        }
    }

    MetricsPage page(Endpoints endpoints, Callers callers, Optional<Certificate> certificate) {
        MetricsPage page = new MetricsPage()
                .gauge(
                        "meridian_web_ready",
                        "Whether /health succeeds",
                        () -> endpoints.markets().isCurrent() ? 1 : 0)
                .gauge("meridian_web_connections", "Clients' connections", callers::connections)
                .gauge("meridian_web_connections_limit", "The most that it serves", callers::mostConnections)
                .counter(
                        "meridian_web_turned_away_total",
                        "Connections that came while it was full",
                        callers::turnedAway)
                .counter(
                        "meridian_web_slow_readers_total",
                        "Connections dropped because too much waited for all clients",
                        slowReaders::sum)
                .counter("meridian_web_answers_total", "Answers by REST and at /v5/trade", answers::sum)
                .counter("meridian_web_limited_total", "Those that named a limit", limited::sum)
                .counter("meridian_web_unavailable_total", "Those that asked to try again", unavailable::sum)
                .counter("meridian_web_unknown_total", "Those that left the outcome unknown", unknown::sum);
        certificate.ifPresent(present -> page.gauge(
                "meridian_web_certificate_expiry_seconds",
                "When the certificate in use expires, since 1970",
                () -> present.expiry().getEpochSecond()));
        return page;
    }
}

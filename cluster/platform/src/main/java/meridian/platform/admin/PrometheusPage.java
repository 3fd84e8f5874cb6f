package meridian.platform.admin;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.PrometheusNaming;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Stream;
import meridian.platform.admin.AdminRegistry.Metric;

/** The body of {@code /metrics}. */
final class PrometheusPage {
    static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private PrometheusPage() {}

    static byte[] render(AdminRegistry registry, boolean withConfidential) throws IOException {
        var page = new ByteArrayOutputStream();
        var snapshots = Stream.concat(
                        registry.metrics().stream()
                                .filter(metric -> withConfidential || !Confidential.FIGURES.contains(metric.name()))
                                .map(PrometheusPage::snapshot),
                        Stream.of(events(withConfidential ? registry.eventCounts() : Map.of())))
                .toList();
        PrometheusTextFormatWriter.create().write(page, new MetricSnapshots(snapshots));
        return page.toByteArray();
    }

    private static MetricSnapshot events(Map<String, Long> countsByKind) {
        var events = CounterSnapshot.builder().name("meridian_events").help("Lines put on the timeline, by kind");
        countsByKind.forEach((kind, count) -> events.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(Labels.of("kind", kind))
                .value(count)
                .build()));
        return events.build();
    }

    private static MetricSnapshot snapshot(Metric metric) {
        String name = PrometheusNaming.sanitizeMetricName("meridian_" + metric.name());
        long value = metric.value().getAsLong();
        if (metric.onlyGrows()) {
            var point = CounterSnapshot.CounterDataPointSnapshot.builder().value(value);
            return CounterSnapshot.builder()
                    .name(name)
                    .help(metric.help())
                    .dataPoint(point.build())
                    .build();
        }
        var point = GaugeSnapshot.GaugeDataPointSnapshot.builder().value(value);
        return GaugeSnapshot.builder()
                .name(name)
                .help(metric.help())
                .dataPoint(point.build())
                .build();
    }
}

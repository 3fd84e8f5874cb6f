package meridian.platform.admin;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.PrometheusNaming;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Collection;
import meridian.platform.admin.AdminRegistry.Metric;

/** The body of {@code /metrics}. */
final class PrometheusPage {
    static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private PrometheusPage() {}

    static byte[] render(Collection<Metric> metrics) throws IOException {
        var page = new ByteArrayOutputStream();
        var snapshots = metrics.stream().map(PrometheusPage::snapshot).toList();
        PrometheusTextFormatWriter.create().write(page, new MetricSnapshots(snapshots));
        return page.toByteArray();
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

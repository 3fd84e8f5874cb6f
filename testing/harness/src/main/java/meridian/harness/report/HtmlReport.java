package meridian.harness.report;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Formatter;
import java.util.Locale;
import java.util.function.ToLongFunction;

/** A report as one page without scripts or outside assets: latency over time, with the phases and faults marked. */
public final class HtmlReport {
    private static final double LEFT = 70;
    private static final double WIDTH = 1_010;
    private static final double TOP = 20;
    private static final double HEIGHT = 360;
    /** The axis runs from 100 us to 10 s. */
    private static final int LOWEST_DECADE = 2;

    private static final String[] DECADES = {"0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s"};
    private static final int TIME_LABELS = 10;
    private static final int FAULT_LABEL_ROWS = 4;

    private final Report report;
    private final double seconds;
    private final Formatter svg = new Formatter(new StringBuilder(), Locale.ROOT);

    private HtmlReport(Report report) {
        this.report = report;
        seconds = report.phases().stream()
                .mapToDouble(Report.PhaseResult::seconds)
                .sum();
    }

    public static void write(Report report, Path file) throws IOException {
        try (InputStream template = HtmlReport.class.getResourceAsStream("report.html")) {
            String page = new String(template.readAllBytes(), StandardCharsets.UTF_8)
                    .replace("{{verdict}}", report.passed() ? "passed" : "failed")
                    .replace("{{chart}}", new HtmlReport(report).chart())
                    .replace("{{headline}}", escape(Summary.headline(report)))
                    .replace("{{summary}}", escape(Summary.of(report)));
            Files.writeString(file, page);
        }
    }

    private String chart() {
        shadeWarmUp();
        drawAxes();
        markFaults();
        drawLine("max", Report.Second::maxUs);
        drawLine("p99", Report.Second::p99Us);
        drawLine("p50", Report.Second::p50Us);
        return svg.toString();
    }

    private void shadeWarmUp() {
        double from = 0;
        for (Report.PhaseResult phase : report.phases()) {
            if (!phase.measured()) {
                band("warm-up", from, from + phase.seconds());
            }
            from += phase.seconds();
        }
    }

    private void drawAxes() {
        for (int decade = 0; decade < DECADES.length; decade++) {
            double y = y(Math.pow(10, LOWEST_DECADE + decade));
            svg.format("<path class='grid' d='M%.1f %.1fh%.1f'/>%n", LEFT, y, WIDTH);
            svg.format("<text x='%.1f' y='%.1f' text-anchor='end'>%s</text>%n", LEFT - 8, y + 4, DECADES[decade]);
        }
        int step = (int) Math.ceil(seconds / TIME_LABELS);
        for (int second = 0; second <= seconds; second += step) {
            svg.format(
                    "<text x='%.1f' y='%.1f' text-anchor='middle'>%d s</text>%n", x(second), TOP + HEIGHT + 20, second);
        }
    }

    private void markFaults() {
        int row = 0;
        for (Report.FaultResult fault : report.faults()) {
            band("fault", fault.beganS(), fault.overS());
            svg.format(
                    "<text class='fault-name' x='%.1f' y='%.1f'>%s %s</text>%n",
                    x(fault.beganS()) + 3, TOP + 14 * (1 + row++ % FAULT_LABEL_ROWS), fault.action(), fault.target());
        }
    }

    private void band(String kind, double fromSeconds, double toSeconds) {
        double width = Math.max(1.5, x(toSeconds) - x(fromSeconds));
        svg.format(
                "<rect class='%s' x='%.1f' y='%.1f' width='%.1f' height='%.1f'/>%n",
                kind, x(fromSeconds), TOP, width, HEIGHT);
    }

    private void drawLine(String kind, ToLongFunction<Report.Second> micros) {
        svg.format("<polyline class='%s' points='", kind);
        report.seconds().stream()
                .filter(second -> second.timed() > 0)
                .forEach(second -> svg.format("%.1f,%.1f ", x(second.atS() + 0.5), y(micros.applyAsLong(second))));
        svg.format("'/>%n");
    }

    private double x(double second) {
        return LEFT + WIDTH * Math.min(1, second / seconds);
    }

    private static double y(double micros) {
        double share = (Math.log10(Math.max(1, micros)) - LOWEST_DECADE) / (DECADES.length - 1);
        return TOP + HEIGHT * (1 - Math.max(0, Math.min(1, share)));
    }

    private static String escape(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;");
    }
}

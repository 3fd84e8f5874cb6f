package meridian.operator.cli.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import meridian.core.Core;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.history.MigratedRecords;
import meridian.operator.history.OrderTrail;
import meridian.operator.history.Past;
import meridian.operator.history.StateListing;
import meridian.operator.history.Transcript;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.stream.log.SegmentReader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "replay",
        description = {
            "Print a range of the sequence, follow one order, or compare two states.",
            "With no option it prints the last twenty records."
        })
public final class ReplayCommand extends ClusterCommand {
    private static final int DEFAULT_RECORDS = 20;

    @Option(names = "--from", paramLabel = "N", description = "The first record.")
    private Long from;

    @Option(names = "--to", paramLabel = "N", description = "The last record. Default: the newest.")
    private Long to;

    @Option(names = "--outputs", description = "Show what each record caused, too.")
    private boolean outputs;

    @Option(names = "--actions", description = "Show only what operators asked of nodes. Default: in all that is kept.")
    private boolean actions;

    @Option(
            names = "--order",
            paramLabel = "ID",
            description = "Follow the order that this record created, or the quote with this ID.")
    private Long orderId;

    @Option(
            names = "--diff",
            arity = "1..2",
            paramLabel = "STATE",
            description =
                    "Show the records that differ between two states, each a sequence number or a fenced replica's evidence file. A file alone is compared with the true state at its number.")
    private List<String> states;

    @Option(
            names = "--files",
            paramLabel = "DIR",
            description =
                    "Print from stream files, such as an archive or a migrated node's format-6, instead of the cluster.")
    private Path files;

    @Override
    public Integer call() throws IOException {
        Transcript transcript = new Transcript(out());
        RecordHandler shown = actions ? transcript::onRecordIfAction : transcript;
        if (files != null) {
            if (outputs || orderId != null || states != null) {
                throw new OperatorException("--files shows only the records, so not with --outputs, --order or --diff");
            }
            long first = from == null ? 1 : from;
            if (MigratedRecords.areIn(files)) {
                new MigratedRecords(List.of(files)).read(first, to == null ? Long.MAX_VALUE : to, shown);
            } else {
                SegmentReader.replay(files, first, to == null ? Long.MAX_VALUE : to, shown);
            }
            return 0;
        }
        try (Past past = new Past(target.cluster())) {
            long last = to == null ? past.head() : to;
            if (states != null) {
                return printDifferences(past);
            } else if (orderId != null) {
                boolean finished = new OrderTrail(transcript, orderId).follow(past, last);
                out().println(finished ? "The order is finished." : "The order is still open at " + last + ".");
            } else if (actions) {
                MigratedRecords migrated = MigratedRecords.of(target.cluster().config());
                long first = from == null ? Math.min(migrated.oldest(), past.oldest()) : from;
                long next = migrated.read(first, last, shown);
                past.read(from == null ? Math.max(next, past.oldest()) : next, last, shown);
            } else {
                printRange(past, from == null ? Math.max(1, last - DEFAULT_RECORDS + 1) : from, last, transcript);
            }
        }
        return 0;
    }

    private void printRange(Past past, long first, long last, Transcript transcript) throws IOException {
        if (!outputs) {
            past.read(MigratedRecords.of(target.cluster().config()).read(first, last, transcript), last, transcript);
            return;
        }
        Core core = past.coreAt(first - 1, transcript);
        past.read(first, last, (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
            transcript.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            core.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
        });
    }

    private int printDifferences(Past past) {
        String second = states.get(states.size() - 1);
        String first = states.size() == 2 ? states.get(0) : numberInName(second);
        StateListing before = state(past, first);
        StateListing after = state(past, second);
        List<String> lines = Stream.concat(
                        before.without(after).stream().map(line -> "- " + line),
                        after.without(before).stream().map(line -> "+ " + line))
                .sorted(Comparator.comparing(line -> line.substring(2, line.indexOf(':'))))
                .toList();
        out().printf("- %s%n+ %s%n%n", first, second);
        lines.forEach(out()::println);
        out().println(lines.isEmpty() ? "The states are the same." : lines.size() + " lines differ.");
        return lines.isEmpty() ? 0 : 1;
    }

    private static String numberInName(String evidence) {
        String name = Path.of(evidence).getFileName().toString();
        if (!name.matches("\\d+\\.state\\.gz")) {
            throw new OperatorException("--diff needs two states, or one evidence file");
        }
        return String.valueOf(Long.parseLong(name.substring(0, name.indexOf('.'))));
    }

    private static StateListing state(Past past, String name) {
        return name.matches("\\d+")
                ? past.coreAt(Long.parseLong(name), OutputHandler.NOBODY)::dump
                : StateListing.ofEvidence(Path.of(name));
    }
}

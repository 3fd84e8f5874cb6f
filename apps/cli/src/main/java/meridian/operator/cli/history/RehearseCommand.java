package meridian.operator.cli.history;

import java.util.Map;
import meridian.core.Core;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cli.Table;
import meridian.operator.history.Past;
import meridian.operator.history.Rehearsal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rehearse",
        description = {
            "Run candidate rules over recent traffic, publishing nothing, and report what would change.",
            "Traders' later requests are taken as they were, though they might have acted otherwise."
        })
public final class RehearseCommand extends ClusterCommand {
    @Parameters(arity = "0..1", paramLabel = "VERSION", description = "Default: the newest that this binary has.")
    private int rules = Core.newestRules();

    @Option(
            names = "--last",
            paramLabel = "N",
            defaultValue = "1000000",
            description = "How many records. Default: ${DEFAULT-VALUE}.")
    private long records;

    @Override
    public Integer call() {
        if (rules < 1 || rules > Core.newestRules()) {
            throw new OperatorException("this binary has rules 1 to " + Core.newestRules());
        }
        try (Past past = new Past(target.cluster())) {
            long last = past.head();
            long first = Math.max(past.earliestState(), last - records) + 1;
            Map<String, Long> changes = new Rehearsal().run(past, rules, first, last, out());
            out().printf(
                            "%nUnder rules %d, %,d of the records %d to %d would have gone differently.%n",
                            rules,
                            changes.values().stream().mapToLong(Long::longValue).sum(),
                            first,
                            last);
            if (!changes.isEmpty()) {
                Table table = new Table(">RECORDS", "CHANGE");
                changes.forEach((change, count) -> table.row(count, change));
                table.print(out());
            }
        }
        return 0;
    }
}

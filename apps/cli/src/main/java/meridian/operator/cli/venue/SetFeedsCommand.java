package meridian.operator.cli.venue;

import java.util.ArrayList;
import java.util.List;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.venue.Catalogue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "set-feeds",
        description = "Replace the price feeds of a book, and their quorum.",
        footer = {"", "  ./meridian set-feeds BTC-PERP 2,4,5"})
public final class SetFeedsCommand extends OperatorCommand {
    @Parameters(
            index = "0",
            paramLabel = "INSTRUMENT",
            description = "A symbol, or an ID, which works without risk replicas.")
    private String symbol;

    @Parameters(
            index = "1..*",
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            paramLabel = "SESSION",
            description = "The sessions of all its feeds.")
    private List<Integer> feeds = new ArrayList<>();

    @Option(
            names = "--none",
            description = "Have no feeds, and set the index by hand. A perpetual then takes only closing orders.")
    private boolean none;

    @Mixin
    private QuorumOptions options;

    @Override
    public Integer call() {
        int quorum = options.checkedFor(feeds);
        if (none != feeds.isEmpty() || (none && quorum != 0)) {
            throw new OperatorException("give either the feeds' sessions, or --none and no --quorum");
        }
        int id = Catalogue.instrumentId(venue(), symbol);
        return request(
                none ? "Instrument " + id + " now has no feeds" : "The feeds of instrument " + id + " are now " + feeds,
                operator -> operator.setFeeds(id, feeds, quorum),
                QuorumOptions.EXPLANATIONS);
    }
}

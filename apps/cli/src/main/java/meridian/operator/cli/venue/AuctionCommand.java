package meridian.operator.cli.venue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.venue.Catalogue;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "auction",
        description = {
            "Reopen books through an auction.",
            "Orders gather without trading, and those that cross then trade at one price. 'book INSTRUMENT' shows that price meanwhile."
        })
public final class AuctionCommand extends OperatorCommand {
    static final String NEEDS_FINAL_VERSION =
            "auctions need cluster version 4 to be final; see 'meridian cluster-version'";

    private static final int LONGEST_SECONDS = 86_400;

    @Parameters(
            paramLabel = "INSTRUMENT",
            description = "Symbols or IDs. Default: every book that is halted or takes only cancels.")
    private List<String> symbols = new ArrayList<>();

    @Option(names = "--seconds", description = "How long orders gather. Default: ${DEFAULT-VALUE}.")
    private int seconds = 60;

    static Duration length(int seconds) {
        if (seconds < 1 || seconds > LONGEST_SECONDS) {
            throw new OperatorException("an auction lasts from 1 to " + LONGEST_SECONDS + " seconds");
        }
        return Duration.ofSeconds(seconds);
    }

    @Override
    public Integer call() {
        Duration length = length(seconds);
        int[] ids = symbols.stream()
                .mapToInt(symbol -> Catalogue.instrumentId(venue(), symbol))
                .toArray();
        String books =
                symbols.isEmpty() ? "every book that was halted or took only cancels" : String.join(", ", symbols);
        return request(
                "An auction of " + seconds + " s has begun for " + books,
                operator -> operator.startAuction(length, ids),
                Map.of(
                        RejectReason.FeatureNotActive,
                        NEEDS_FINAL_VERSION,
                        RejectReason.InstrumentNotOpen,
                        "a book that is delisted, or still uncrossing, cannot begin an auction"));
    }
}

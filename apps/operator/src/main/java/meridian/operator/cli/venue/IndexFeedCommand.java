package meridian.operator.cli.venue;

import meridian.operator.cli.ClusterCommand;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.IndexSimulator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "index-feed", description = "Simulate index prices for every perpetual. 'up' runs this for you.")
public final class IndexFeedCommand extends ClusterCommand {
    @Option(
            names = {"-s", "--session"},
            paramLabel = "ID",
            description = "A price feed's session. Default: ${DEFAULT-VALUE}.")
    private int sessionId = ExampleVenue.PRICE_FEED;

    @Override
    public Integer call() {
        new IndexSimulator(target.venue(sessionId)).run();
        return 0;
    }
}

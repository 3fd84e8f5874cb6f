package meridian.operator.cli.venue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.IndexSimulator;
import meridian.operator.venue.Passwords;
import meridian.operator.venue.Venue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "index-feed", description = "Simulate index prices for every perpetual. 'up' runs this for you.")
public final class IndexFeedCommand extends ClusterCommand {
    @Option(
            names = {"-s", "--session"},
            split = ",",
            paramLabel = "ID",
            description = "The session of each feed to simulate. Default: those of the example venue.")
    private List<Integer> sessionIds;

    @Override
    public Integer call() {
        List<Integer> feeds = sessionIds != null ? sessionIds : exampleFeeds();
        if (feeds.isEmpty()) {
            throw new OperatorException("there is no example venue here, so name the feeds with --session");
        }
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            CompletableFuture.anyOf(feeds.stream()
                            .map(feed ->
                                    CompletableFuture.runAsync(new IndexSimulator(target.venue(feed))::run, threads))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } finally {
            threads.shutdownNow();
        }
        return 0;
    }

    private List<Integer> exampleFeeds() {
        Venue venue = target.venue(Passwords.FIRST_OPERATOR);
        List<Integer> feeds = ExampleVenue.priceFeeds(venue);
        return feeds.isEmpty() || ExampleVenue.hasSeeded(venue) ? feeds : List.of();
    }
}

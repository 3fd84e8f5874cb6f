package meridian.operator.cli.venue;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.venue.PriceRelay;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "price-feed",
        description = "Send index prices from standard input, with lines of BOOK PRICE MILLISECONDS.",
        footer = {"", "  node clients/index-feed/prices.mjs BTC-PERP=kraken:BTC/USD | ./meridian price-feed --session 2"
        })
public final class PriceFeedCommand extends ClusterCommand {
    @Option(
            names = {"-s", "--session"},
            required = true,
            paramLabel = "ID",
            description = "A session of the kind pricefeed.")
    private int sessionId;

    @Override
    public Integer call() throws IOException {
        new PriceRelay(target.venue(sessionId), err()::println)
                .run(new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)));
        throw new OperatorException("the input has ended, so this feed sends no more prices");
    }
}

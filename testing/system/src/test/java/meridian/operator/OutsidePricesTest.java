package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The script that reads outside exchanges, against stand-ins for them. {@link NewVenueTest} takes its prices to a venue. */
class OutsidePricesTest {
    private static final String ALL_THREE = "bitstamp:BTC/USD,coinbaseexchange:BTC/USD,kraken:BTC/USD";

    private final StandInExchanges sources = new StandInExchanges(60_000, 60_010, 90_000);
    private Process script;

    OutsidePricesTest() throws IOException {}

    @AfterEach
    void stop() {
        if (script != null) {
            script.destroyForcibly();
        }
        sources.close();
    }

    @Test
    void aWildSourceIsOutvotedAndEachBookHasItsOwnPrice() throws IOException {
        start("BTC-PERP=" + ALL_THREE, "ETH-PERP=bitstamp:ETH/USD");

        readUntil("BTC-PERP 60010 ", "ETH-PERP 3000 ");
    }

    @Test
    void aSourceThatIsDownIsNamedAndABookNeedsAMajority() throws IOException {
        sources.takeKrakenDown();
        start("HALF=bitstamp:BTC/USD,kraken:BTC/USD", "MOST=" + ALL_THREE);

        assertThat(readUntil("MOST 60005 ", "prices: kraken: ")).noneMatch(line -> line.startsWith("HALF"));
    }

    @Test
    void aMistypedMarketIsNamedAndStopsNoOther() throws IOException {
        start("BTC-PERP=bitstamp:BTC/USD", "OTHER=bitstamp:BTX/USD");

        readUntil("BTC-PERP 60000 ", "prices: bitstamp: bitstamp does not have market symbol BTX/USD");
    }

    @Test
    void norDoesOneThatTheExchangeRefuses() throws IOException {
        start("BTC-PERP=kraken:BTC/USD", "WAVES-PERP=kraken:WAVES/USD");

        readUntil("BTC-PERP 90000 ", "prices: kraken: ");
    }

    @Test
    void spotAndPerpetualMarketsCanBeMixed() throws IOException {
        start("SPOT=bybit:BTC/USDT", "PERPETUAL=bybit:BTC/USDT:USDT");

        readUntil("SPOT 50002 ", "PERPETUAL 50002 ");
    }

    @Test
    void anAnswerThatStallsIsGivenUp() throws IOException {
        start("BTC-PERP=bitstamp:BTC/USD");
        readUntil("BTC-PERP 60000 ");

        sources.stallOneAnswer();

        readUntil("prices: bitstamp: its answer has stalled");
        readUntil("BTC-PERP 60000 ");
    }

    /** Kraken's price is the median here. Bitstamp and Bybit go on answering, and their lines must not make it look newer. */
    @Test
    void aMedianIsAsOldAsItsQuote() throws IOException {
        sources.setKraken(55_000);
        start("BTC-PERP=bitstamp:BTC/USD,bybit:BTC/USDT,kraken:BTC/USD");
        readUntil("BTC-PERP 55000 ");

        sources.takeKrakenDown();
        long downMillis = System.currentTimeMillis();

        assertThat(readUntil("BTC-PERP 55001 "))
                .filteredOn(line -> line.startsWith("BTC-PERP 55000 "))
                .allMatch(line -> Long.parseLong(line.split(" ", -1)[2]) <= downMillis);
    }

    @Test
    void aMistypedSourceIsRefused() throws Exception {
        start("BTC-PERP=krakken:BTC/USD");

        readUntil("prices: ccxt has no exchange 'krakken'");
        assertThat(script.waitFor()).isEqualTo(2);
    }

    private void start(String... books) throws IOException {
        List<String> command =
                new ArrayList<>(List.of(Ccxt.node(), "../../clients/index-feed/prices.mjs", "--via", sources.url()));
        command.addAll(List.of(books));
        script = new ProcessBuilder(command)
                .directory(new File("../../testing/ccxt"))
                .redirectErrorStream(true)
                .start();
        CompletableFuture.delayedExecutor(3, TimeUnit.MINUTES).execute(script::destroyForcibly);
    }

    private List<String> readUntil(String... beginnings) throws IOException {
        Set<String> missing = new HashSet<>(List.of(beginnings));
        List<String> lines = new ArrayList<>();
        BufferedReader output = script.inputReader();
        while (!missing.isEmpty()) {
            String line = output.readLine();
            assertThat(line).as("%s after %s", missing, lines).isNotNull();
            lines.add(line);
            missing.removeIf(line::startsWith);
        }
        return lines;
    }
}

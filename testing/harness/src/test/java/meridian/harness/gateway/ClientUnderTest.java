package meridian.harness.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import meridian.client.Order;
import meridian.client.Response;
import meridian.client.SessionConfig;
import meridian.client.SessionException;
import meridian.client.TraderClient;
import meridian.protocol.sbe.Side;

/** One of the project's clients, logged in, as its user sees it. */
interface ClientUnderTest extends AutoCloseable {
    /**
     * @param acceptedPrices of the orders that the client reported as accepted
     * @param error why it gave up; empty if it did not
     */
    record Report(List<Long> acceptedPrices, String error) {}

    /** Does not wait for the outcome. */
    void buy(int instrumentId, long price, long quantity);

    /** Waits until every order has an outcome, or the client has given up. */
    Report finish() throws Exception;

    @Override
    void close();

    final class Java implements ClientUnderTest {
        private static final Duration PATIENCE = Duration.ofSeconds(90);

        private final List<Long> acceptedPrices = new CopyOnWriteArrayList<>();
        private final TraderClient trader;

        Java(SessionConfig config) {
            trader = TraderClient.connect(config, PATIENCE, response -> {
                if (response instanceof Response.OrderAccepted accepted) {
                    acceptedPrices.add(accepted.price());
                }
            });
        }

        @Override
        public void buy(int instrumentId, long price, long quantity) {
            trader.place(Order.limit(instrumentId, Side.Buy, price, quantity));
        }

        @Override
        public Report finish() {
            try {
                trader.awaitOutcomes(PATIENCE);
                return new Report(acceptedPrices, "");
            } catch (SessionException e) {
                return new Report(acceptedPrices, e.getMessage());
            }
        }

        @Override
        public void close() {
            trader.close();
        }
    }

    final class Python implements ClientUnderTest {
        private static final Pattern ACCEPTED = Pattern.compile("OrderAccepted .* price=(\\d+)");

        private final Process process;
        private final PrintWriter input;
        private final BufferedReader output;

        private final Path position = Files.createTempFile("position", "");

        Python(SessionConfig config) throws IOException {
            assumeTrue(Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                    .anyMatch(directory -> Files.isExecutable(Path.of(directory, "python3"))));
            String gateways = config.gateways().stream()
                    .map(address -> address.getHostString() + ":" + address.getPort())
                    .collect(Collectors.joining(","));
            var program =
                    new ProcessBuilder("python3", "../../clients/python/trade.py", "" + config.sessionId(), gateways);
            program.environment().put("MERIDIAN_PASSWORD", config.password());
            program.environment().put("MERIDIAN_POSITION", position.toString());
            process = program.start();
            input = new PrintWriter(process.outputWriter(), true);
            output = process.inputReader();
            assertThat(output.readLine()).startsWith("LoggedIn");
        }

        @Override
        public void buy(int instrumentId, long price, long quantity) {
            type("buy " + instrumentId + " " + price + " " + quantity);
        }

        void type(String line) {
            input.println(line);
        }

        void stopReading() throws IOException {
            output.close();
        }

        /** Waits for the program to give up, and returns why. */
        String complaint() throws IOException, InterruptedException {
            process.waitFor();
            return new String(process.getErrorStream().readAllBytes());
        }

        /** Ends the input, and returns all that the program prints after its first login. */
        List<String> printed() throws InterruptedException {
            input.close();
            process.waitFor(); // Unlike a read, this ends with the test's timeout. The output fits in the pipe.
            return output.lines().toList();
        }

        @Override
        public Report finish() throws IOException, InterruptedException {
            List<Long> acceptedPrices = printed().stream()
                    .flatMap(line -> ACCEPTED.matcher(line).results())
                    .map(match -> Long.valueOf(match.group(1)))
                    .toList();
            String error = new String(process.getErrorStream().readAllBytes());
            assertThat(process.exitValue() == 0).as(error).isEqualTo(error.isEmpty());
            return new Report(acceptedPrices, error);
        }

        @Override
        public void close() {
            process.destroyForcibly();
            position.toFile().delete();
        }
    }
}

package meridian.client.example;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import meridian.client.MassQuote;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.client.SessionConfig;
import meridian.client.TraderClient;
import meridian.protocol.sbe.Side;

/**
 * Quotes both sides of one book, and leans against its position. It may be killed at any moment: it then counts each fill once, also those
 * that came while it was down.
 *
 * <p>Arguments: session ID, gateways, a file for its state, instrument ID, and then the fair price, half the spread and the quantity, in the
 * instrument's units. The password is in MERIDIAN_PASSWORD.
 */
public final class MarketMaker {
    /** The position and the place in the responses are saved together, so they always agree. */
    private record Progress(long nextResponse, long position, String timeline) {
        static Progress load(Path file) throws IOException {
            if (!Files.exists(file)) {
                return new Progress(0, 0, "");
            }
            String[] words = Files.readString(file).split(" ", -1);
            return new Progress(Long.parseLong(words[0]), Long.parseLong(words[1]), words[2]);
        }

        void save(Path file) {
            try {
                Path draft = file.resolveSibling(file.getFileName() + ".new");
                Files.writeString(
                        draft, nextResponse + " " + position + " " + timeline, CREATE, TRUNCATE_EXISTING, SYNC);
                Files.move(draft, file, ATOMIC_MOVE);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private final Path file;
    private final int instrumentId;
    private final long fairPrice;
    private final long halfSpread;
    private final long quantity;
    private final Semaphore fills = new Semaphore(0);

    // Written on the client's thread.
    private volatile Progress progress;
    private String timeline;

    private MarketMaker(String[] arguments) throws IOException {
        file = Path.of(arguments[2]);
        instrumentId = Integer.parseInt(arguments[3]);
        fairPrice = Long.parseLong(arguments[4]);
        halfSpread = Long.parseLong(arguments[5]);
        quantity = Long.parseLong(arguments[6]);
        progress = Progress.load(file);
        timeline = progress.timeline();
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        new MarketMaker(arguments)
                .run(new SessionConfig(
                        Addresses.parse(arguments[1]),
                        Integer.parseInt(arguments[0]),
                        System.getenv("MERIDIAN_PASSWORD")));
    }

    private void run(SessionConfig config) throws InterruptedException {
        SessionConfig resumed =
                config.resumingFrom(progress.nextResponse(), timeline).onTimeline(name -> timeline = name);
        try (TraderClient trader = TraderClient.connect(resumed, Duration.ofSeconds(10), this::onResponse)) {
            do {
                fills.drainPermits();
                fills.tryAcquire(requote(trader) ? 60 : 1, TimeUnit.SECONDS);
            } while (!Thread.interrupted());
        }
    }

    private void onResponse(Response response) {
        long position = progress.position();
        if (response instanceof Response.OrderFilled fill && fill.instrumentId() == instrumentId) {
            position += fill.side() == Side.Buy ? fill.quantity() : -fill.quantity();
        }
        boolean moved = position != progress.position();
        progress = new Progress(response.number() + 1, position, timeline);
        if (moved) {
            fills.release();
        }
    }

    /** Returns false if the venue refused. */
    private boolean requote(TraderClient trader) {
        try {
            // If this program dies, its quotes do not outlive it by long. The outcome comes after every earlier fill.
            trader.cancelAfter(Duration.ofMinutes(2)).join();
            Progress now = progress;
            now.save(file);
            long middle = fairPrice - now.position() / quantity * halfSpread;
            // This also replaces what an earlier run left.
            MassQuote quote = MassQuote.on(instrumentId)
                    .bid(middle - halfSpread, quantity)
                    .ask(middle + halfSpread, quantity);
            for (Response.QuoteAccepted.Result result :
                    trader.quote(quote).join().results()) {
                if (!result.stands()) {
                    System.out.println("trying again after: " + result.refusal());
                    return false;
                }
            }
            System.out.println("position " + now.position() + ", quoting around " + middle);
            return true;
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof RejectedException)) {
                throw e;
            }
            System.out.println("trying again after: " + e.getCause().getMessage());
            return false;
        }
    }
}

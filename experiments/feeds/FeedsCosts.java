package meridian.harness.feeds;

import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Random;
import meridian.client.dropcopy.DropCopyClient;
import meridian.client.marketdata.LocalBook;
import meridian.client.marketdata.MarketDataClient;
import meridian.dropcopy.DropCopy;
import meridian.marketdata.MarketData;
import meridian.platform.NodeRole;
import meridian.protocol.Channel;
import meridian.protocol.fix.*;
import meridian.protocol.sbe.*;

/** The figures of journal entries 070 and 071. Server and client share one thread and talk over loopback. */
public class FeedsCosts {
    static final long RICH = 1_000_000_000_000_000L;
    static long count;

    public static void main(String[] arguments) {
        encoders();
        snapshots();
        feeds();
        System.exit(0);
    }

    static ScriptedVenue venue(int instruments) {
        ScriptedVenue venue = new ScriptedVenue(instruments);
        venue.openSession(2, SessionKind.Clearing);
        venue.openTrader(10, 2, RICH);
        venue.openTrader(11, 2, RICH);
        return venue;
    }

    static void snapshots() {
        ScriptedVenue venue = venue(1);
        Random random = new Random(1);
        for (int order = 0; order < 200_000; order++) {
            venue.place(10, 1, Side.Buy, 9_999 - random.nextInt(200), 1);
        }
        var replicas = venue.start(NodeRole.MARKETDATA, MarketData::new);
        var client = new MarketDataClient(venue, venue, replicas, 10, Listings.PASSWORD, (id, b, o, l) -> {});
        venue.clients.add(client);
        venue.runUntil("login", client::connected);
        for (int round = 0; round < 6; round++) {
            client.subscribe(1, BookView.Orders, 0);
            long longest = 0;
            long began = System.nanoTime();
            while (client.nextNumber(1) == 0) {
                long start = System.nanoTime();
                venue.replicas.forEach(replica -> replica.step(venue.nanoTime()));
                longest = Math.max(longest, System.nanoTime() - start);
                venue.replicas.forEach(replica -> replica.frozen = true);
                venue.run(1);
                venue.replicas.forEach(replica -> replica.frozen = false);
            }
            System.out.printf("snapshot of 200,000: longest cycle %.1f ms, whole %.1f ms%n", longest / 1e6, (System.nanoTime() - began) / 1e6);
            client.unsubscribe(1);
            venue.run(1_100);
        }
        venue.close();
    }

    static void feeds() {
        ScriptedVenue venue = venue(400);
        var feeds = venue.start(NodeRole.MARKETDATA, MarketData::new);
        var subscriber = new MarketDataClient(venue, venue, feeds, 10, Listings.PASSWORD, (id, b, o, l) -> count++);
        for (int id = 1; id <= 400; id++) {
            subscriber.subscribe(id, BookView.Orders, 1);
        }
        venue.clients.add(subscriber);
        venue.run(500);
        for (int round = 0; round < 4; round++) {
            System.out.printf("live feed: %,.0f messages/s%n", rate(venue, () -> venue.churn(500, 400)));
        }
        for (int round = 0; round < 3; round++) {
            LocalBook[] books = new LocalBook[401];
            java.util.Arrays.setAll(books, id -> new LocalBook());
            long start = System.nanoTime();
            long applied = 0;
            for (var output : venue.outputs) {
                if (output.channel() == Channel.FEED) {
                    books[output.key()].apply(output.message(), 0, output.message().capacity());
                    applied++;
                }
            }
            System.out.printf("mirror books: %d ns a message%n", (System.nanoTime() - start) / applied);
        }
        venue.close();

        ScriptedVenue cleared = venue(1);
        var copies = cleared.start(NodeRole.DROPCOPY, DropCopy::new);
        cleared.clients.add(new DropCopyClient(cleared, cleared, copies, 2, Listings.PASSWORD, 1, (n, b, o, l) -> count++));
        cleared.run(500);
        for (int round = 0; round < 4; round++) {
            System.out.printf("drop copy: %,.0f reports/s%n", rate(cleared, () -> {
                for (int trade = 0; trade < 100; trade++) {
                    cleared.trade(10, 11, 1, 10_000, 1);
                }
            }));
        }
    }

    /** Times the roles and the client, not the core. */
    static double rate(ScriptedVenue venue, Runnable burst) {
        long before = count;
        long nanos = 0;
        for (int step = 0; step < 1_000; step++) {
            burst.run();
            long start = System.nanoTime();
            venue.run(1);
            nanos += System.nanoTime() - start;
        }
        return (count - before) * 1e9 / nanos;
    }

    static void encoders() {
        ScriptedVenue venue = venue(1);
        venue.trade(10, 11, 1, 10_000, 7);
        var fill = new ClearingFillDecoder()
                .wrapAndApplyHeader(venue.stream(Channel.CLEARING, 2).get(0).message(), 0, new MessageHeaderDecoder());
        var notation = new ExecutionReport.Notation("PERP-1", 2, 0, 2);
        FixWriter writer = new FixWriter("MERIDIAN", "FIRM");
        for (int round = 0; round < 3; round++) {
            time("FixWriter", () -> {
                ExecutionReport.write(fill, notation, writer.begin('8', ++count, fill.time()));
                writer.finish();
            });
            time("QuickFIX/J", () -> count += stock(fill).length());
        }
        venue.close();
    }

    static String stock(ClearingFillDecoder fill) {
        var report = new quickfix.fix44.ExecutionReport();
        var time = LocalDateTime.ofEpochSecond(fill.time() / 1_000_000_000, (int) (fill.time() % 1_000_000_000), ZoneOffset.UTC);
        report.getHeader().setString(49, "MERIDIAN");
        report.getHeader().setString(56, "FIRM");
        report.getHeader().setInt(34, (int) count);
        report.getHeader().setUtcTimeStamp(52, time, true);
        for (int tag : new int[] {37, 17, 527, 11, 526, 1, 48, 54, 851}) {
            report.setString(tag, Long.toString(fill.orderId()));
        }
        for (int tag : new int[] {150, 39, 22, 13}) {
            report.setChar(tag, '2');
        }
        for (int tag : new int[] {31, 32, 151, 14, 6, 381, 12}) {
            report.setDecimal(tag, BigDecimal.valueOf(fill.price(), 2));
        }
        report.setString(55, "PERP-1");
        report.setUtcTimeStamp(60, time, true);
        return report.toString();
    }

    static void time(String name, Runnable encode) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long bytes = threads.getCurrentThreadAllocatedBytes();
        long start = System.nanoTime();
        for (int report = 0; report < 300_000; report++) {
            encode.run();
        }
        System.out.printf("%s: %d ns and %d bytes a report%n", name, (System.nanoTime() - start) / 300_000,
                (threads.getCurrentThreadAllocatedBytes() - bytes) / 300_000);
    }
}

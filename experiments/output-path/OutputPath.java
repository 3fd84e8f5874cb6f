package meridian.harness.feeds;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.client.dropcopy.DropCopyClient;
import meridian.client.marketdata.MarketDataClient;
import meridian.core.Core;
import meridian.dropcopy.DropCopy;
import meridian.marketdata.MarketData;
import meridian.platform.NodeRole;
import meridian.protocol.Channel;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.SessionKind;
import meridian.reference.record.Recorder;
import meridian.replica.Role;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Plays a tape's output through two roles, two front ends and clients that record it, over loopback and on one thread, in steps of 300 requests.
 * Arguments: the tape, and FEED or CLEARING.
 */
public final class OutputPath {
    private static final int BOOKS = 400, FIRMS = 4, STEPS = 2_000;
    private static long heard;

    public static void main(String[] arguments) throws Exception {
        Channel channel = Channel.valueOf(arguments[1]);
        boolean isFeed = channel == Channel.FEED;
        UnsafeBuffer output = new UnsafeBuffer(outputOf(Path.of(arguments[0]), channel));
        ScriptedVenue venue = new ScriptedVenue(BOOKS);
        Recorder recorder = new Recorder(Path.of("/dev/null"));
        for (int firm = 2; firm < 2 + FIRMS; firm++) {
            venue.openSession(firm, SessionKind.Clearing);
        }
        var ports = isFeed ? venue.start(NodeRole.MARKETDATA, MarketData::new) : venue.start(NodeRole.DROPCOPY, DropCopy::new);
        for (int index = 0; index < (isFeed ? 2 : FIRMS); index++) {
            int id = 2 + index;
            var port = List.of(ports.get(index % 2));
            if (isFeed) {
                var client = new MarketDataClient(venue, venue, port, id, Listings.PASSWORD, (book, message, offset, length) -> {
                    heard++;
                    recorder.feedReceived(id, message, offset, length);
                });
                for (int book = 1 + index; book <= BOOKS; book += 2) {
                    client.subscribe(book, BookView.Orders, 1);
                }
                venue.clients.add(client);
                var viewer = new MarketDataClient(venue, venue, port, id, Listings.PASSWORD, (book, message, offset, length) -> {});
                for (int book = 1; book <= Integer.getInteger("conflated", 0); book++) {
                    viewer.subscribe(book, BookView.Conflated, 0);
                }
                venue.clients.add(viewer);
            } else {
                venue.clients.add(new DropCopyClient(venue, venue, port, id, Listings.PASSWORD, 1, (number, fill, offset, length) -> {
                    heard++;
                    recorder.reportReceived(id, number, false, fill, offset, length);
                }));
            }
        }
        venue.run(isFeed ? 5_000 : 600);
        long[] numbers = new long[BOOKS + 1];
        java.util.Arrays.setAll(numbers, key -> venue.core.lastNumber(channel, key));
        List<Role> roles = new ArrayList<>();
        var field = ScriptedReplica.class.getDeclaredField("role");
        field.setAccessible(true);
        for (ScriptedReplica replica : venue.replicas) {
            roles.add((Role) field.get(replica));
        }
        long best = Long.MAX_VALUE;
        for (int round = 0, at = 0; round < Integer.getInteger("rounds", 6); round++) {
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), before = heard;
            for (int step = 0; step < STEPS; step++) {
                venue.sequence(RecordKind.TICK, 0, output, 0, 0);
                long sequence = venue.replicas.get(0).certified() + 1;
                for (int count = round + step == 0 ? 0 : isFeed ? 490 : 720; count > 0; count--) {
                    at = output.getInt(at) == 0 ? 0 : at;
                    int length = output.getInt(at), key = isFeed ? output.getInt(at + 4) : 2 + output.getInt(at + 4) % FIRMS;
                    output.putLong(at + 16, sequence);
                    numbers[key]++;
                    if (isFeed) {
                        output.putLong(at + 24, venue.nanoTime());
                        output.putLong(at + 34, numbers[key]);
                    }
                    for (Role role : roles) {
                        role.onOutput(channel, key, numbers[key], output, at + 8, length);
                    }
                    at += 8 + length;
                }
                venue.run(1);
            }
            if (heard - before < STEPS * (isFeed ? 480L : 700L)) {
                throw new AssertionError("only " + (heard - before) + " came");
            }
            best = Math.min(best, (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / (heard - before));
        }
        System.out.println(channel + ": " + best + " ns a message in the best round");
        System.exit(0);
    }

    /** The first 64 MB of the measured part, which are kept beside the tape. */
    private static byte[] outputOf(Path tape, Channel wanted) throws Exception {
        Path kept = tape.resolveSibling(wanted.name());
        if (Files.exists(kept)) {
            return Files.readAllBytes(kept);
        }
        UnsafeBuffer output = new UnsafeBuffer(new byte[64 << 20]);
        int[] end = {output.capacity()};
        Core core = new Core((channel, key, number, message, offset, length) -> {
            if (channel == wanted && end[0] < output.capacity() - 1_024 && message.getShort(offset + 2) != 186) {
                output.putInt(end[0], length);
                output.putInt(end[0] + 4, key);
                output.putBytes(end[0] + 8, message, offset, length);
                end[0] += 8 + length;
            }
        });
        for (Path file : Files.list(tape).sorted().toList()) {
            end[0] = file.toString().endsWith(".measured") ? 0 : end[0];
            UnsafeBuffer bytes = new UnsafeBuffer(Files.readAllBytes(file));
            for (int at = 0; at < bytes.capacity(); at += 16 + bytes.getShort(at + 12)) {
                core.onRecord(core.sequence() + 1, bytes.getLong(at), RecordKind.values()[bytes.getShort(at + 14)], bytes.getInt(at + 8), bytes, at + 16, bytes.getShort(at + 12));
            }
        }
        Files.write(kept, output.byteArray());
        return output.byteArray();
    }
}

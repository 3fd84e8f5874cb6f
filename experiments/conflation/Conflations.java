package meridian.harness.core;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeMap;
import meridian.core.Core;
import meridian.harness.traffic.Interest;
import meridian.harness.workload.Workload;
import meridian.harness.workload.WorkloadFile;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.InstrumentUpdateDecoder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.IoUtil;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What a workload's level subscribers would be sent under three rules: every change, every changed level each 100 ms, or the best
 * 20 levels each 100 ms. For the last two it also times the subscribers, who must at least keep what they are sent. No sockets.
 */
public final class Conflations {
    static final long INTERVAL = 100_000_000;
    static final int LEVEL_UPDATE_BYTES = 62, BEST_BYTES = 703, CHANGES_HEADER_BYTES = 67, CHANGE_BYTES = 16;

    static final class Book {
        /** Bids have negative keys. */
        final Long2LongHashMap changed = new Long2LongHashMap(-1);
        final TreeMap<Long, Long> levels = new TreeMap<>();
        Long2LongHashMap[] subscribersBooks = {};
        byte[][] subscribersBest = {};
        boolean news;
    }

    static final Book[] books = new Book[1024];
    static final BookOrderAddedDecoder change = new BookOrderAddedDecoder();
    static final ExpandableArrayBuffer packed = new ExpandableArrayBuffer(1024);
    static long feed, everyChange, writes, changedLevels, changesNanos, bestNanos, ticks, publishedAt;
    static boolean measured;

    public static void main(String[] arguments) throws Exception {
        Workload workload = WorkloadFile.parse(Files.readString(Path.of(arguments[0])).replaceAll("seconds = \\d+", "seconds = 5"));
        java.util.Arrays.setAll(books, id -> new Book());
        int[] audience = new int[books.length];
        Interest.all(workload).stream().filter(each -> each.view() != BookView.Orders).forEach(each -> audience[each.instrumentId()]++);
        for (int id = 0; id < books.length; id++) {
            books[id].subscribersBooks = new Long2LongHashMap[audience[id]];
            java.util.Arrays.setAll(books[id].subscribersBooks, any -> new Long2LongHashMap(-1));
            books[id].subscribersBest = new byte[audience[id]][BEST_BYTES];
        }
        Path tape = Files.createTempDirectory("conflation");
        Traffic.record(workload, tape);
        Core core = new Core(Conflations::onOutput);
        for (Path file : Tape.files(tape)) {
            measured = Tape.isMeasured(file);
            try (FileChannel in = FileChannel.open(file)) {
                Tape.play(new UnsafeBuffer(in.map(FileChannel.MapMode.READ_ONLY, 0, in.size())), core.sequence(),
                        (sequence, time, kind, writer, payload, offset, length) -> {
                            core.onRecord(sequence, time, kind, writer, payload, offset, length);
                            if (time - publishedAt >= INTERVAL) {
                                publishedAt = time;
                                publish();
                            }
                        });
            }
        }
        IoUtil.delete(tape.toFile(), false);
        double seconds = ticks * INTERVAL / 1e9;
        System.out.printf("feed: %,.0f messages/s; the busiest book has %d levels%n", feed / seconds, books[1].levels.size());
        System.out.printf("every change: %,.0f messages/s, %,.0f MB/s%n", everyChange / seconds, everyChange * LEVEL_UPDATE_BYTES / seconds / 1e6);
        System.out.printf("changed levels: %,.0f messages/s with %,.0f levels/s, %,.0f MB/s; subscribers take %.3f processors%n", writes / seconds,
                changedLevels / seconds, (writes * CHANGES_HEADER_BYTES + changedLevels * CHANGE_BYTES) / seconds / 1e6, changesNanos / seconds / 1e9);
        System.out.printf("best 20: %,.0f messages/s, %,.0f MB/s; subscribers take %.3f processors%n", writes / seconds,
                writes * BEST_BYTES / seconds / 1e6, bestNanos / seconds / 1e9);
    }

    static void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        if (channel != Channel.FEED) {
            return;
        }
        Book book = books[key];
        book.news = true;
        feed += measured ? 1 : 0;
        everyChange += measured ? book.subscribersBooks.length : 0;
        if (Envelope.templateId(message, offset) != InstrumentUpdateDecoder.TEMPLATE_ID) {
            change.wrap(message, offset + Envelope.HEADER_BYTES, change.sbeBlockLength(), change.sbeSchemaVersion());
            if (change.orderId() != 0) {
                long level = change.sideRaw() == 1 ? -change.price() - 1 : change.price();
                book.changed.put(level, change.levelQuantity());
                book.levels.put(level, change.levelQuantity());
                book.levels.remove(level, 0L);
            }
        }
    }

    static void publish() {
        ticks += measured ? 1 : 0;
        for (Book book : books) {
            if (!book.news) {
                continue;
            }
            int[] end = {0};
            book.changed.forEachLong((level, quantity) -> {
                packed.putLong(end[0], level);
                packed.putLong(end[0] + Long.BYTES, quantity);
                end[0] += CHANGE_BYTES;
            });
            long start = System.nanoTime();
            for (Long2LongHashMap own : book.subscribersBooks) {
                for (int at = 0; at < end[0]; at += CHANGE_BYTES) {
                    long quantity = packed.getLong(at + Long.BYTES);
                    if (quantity == 0) {
                        own.remove(packed.getLong(at));
                    } else {
                        own.put(packed.getLong(at), quantity);
                    }
                }
            }
            long middle = System.nanoTime();
            for (byte[] own : book.subscribersBest) {
                packed.getBytes(0, own);
            }
            if (measured) {
                changesNanos += middle - start;
                bestNanos += System.nanoTime() - middle;
                writes += book.subscribersBooks.length;
                changedLevels += (long) book.changed.size() * book.subscribersBooks.length;
            }
            book.changed.clear();
            book.news = false;
        }
    }
}

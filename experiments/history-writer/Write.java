package meridian.history.rows;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import meridian.core.Core;
import meridian.harness.core.Record;
import meridian.history.read.HistoryReader;
import meridian.history.read.Reconciliation;
import meridian.history.sql.Database;
import meridian.history.sql.HistoryWriter;
import meridian.history.sql.Sql;
import meridian.platform.config.DatabaseFile;

/**
 * Plays a tape through a core into PostgreSQL as the history role does, in batches of half a second of venue time or -Drows.
 * Arguments: the tape, the server's process, and how many more times to write the rows with later numbers and times, without the core.
 * With -Dpace=true no timed record comes before its time, and the lag is reported. -Dto=N ends it after that record.
 * With -Dplain=true the layout stays that of 0.5.0.
 * With -Dtags=true every accepted order gets a random tag of 20 digits. With -Dfrom=N the records before N, which fill the books, are not timed.
 */
public final class Write {
    static final Database DATABASE = Database.of(new DatabaseFile.Server("127.0.0.1", 5439, "postgres", "meridian", "", Optional.empty()));
    /** As the role of this build does. */
    private static final boolean READS_AHEAD = Write.class.getResource("/meridian/history/CertifiedReplay$Source.class") != null;
    private static final BlockingQueue<Batch> WAITING = new LinkedBlockingQueue<>();
    private static final java.util.concurrent.atomic.AtomicLong WAITING_ROWS = new java.util.concurrent.atomic.AtomicLong();
    private static final int MOST_WAITING_ROWS = READS_AHEAD ? 1_000_000 : 750_000;
    private static final boolean PACED = Boolean.getBoolean("pace");
    private static final List<Double> LAGS = new java.util.concurrent.CopyOnWriteArrayList<>();
    /** This process's clock less the venue's, once the timed records have begun. */
    private static volatile Long ahead;
    private static final List<Batch> KEPT = new ArrayList<>();
    private static final int MOST_ROWS = Integer.getInteger("rows", READS_AHEAD ? 500_000 : 250_000);
    private static final boolean TAGS = Boolean.getBoolean("tags");
    private static final SplittableRandom RANDOM = new SplittableRandom(1);
    private static volatile long written = -1;
    private static long sent, rows, fills, cutNanos;
    private static boolean keeps;
    private static long[] mark;
    private static String server;

    public static void main(String[] arguments) throws Exception {
        server = arguments[1];
        int repeats = Integer.parseInt(arguments[2]);
        keeps = repeats > 0;
        Thread writer = new Thread(Write::write, "database");
        writer.setDaemon(true);
        writer.start();
        RecordOutput output = new RecordOutput();
        Core core = new Core(output);
        Recorder recorder = new Recorder(core, output, 0);
        send(StateRows.opening(core));
        long timedFrom = Long.getLong("from", 0);
        report(null);
        long last = Long.getLong("to", Long.MAX_VALUE);
        meridian.protocol.RecordHandler handler = (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
            if (sequence > last) {
                return;
            }
            while (PACED && ahead != null && sequence % 64 == 0 && System.nanoTime() < timeNanos + ahead) {
                java.util.concurrent.locks.LockSupport.parkNanos(1_000_000);
            }
            recorder.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            if (recorder.rowCount() >= MOST_ROWS || timeNanos - cutNanos >= 500_000_000) {
                cutNanos = timeNanos;
                Batch batch = recorder.cut();
                send(TAGS ? copy(batch, batch.after(), 0, 0, 0) : batch);
                if (batch.after() >= timedFrom && repeats > 0) {
                    KEPT.add(batch);
                } else if (batch.after() < timedFrom && batch.through() >= timedFrom) {
                    report(null);
                    ahead = System.nanoTime() - timeNanos;
                }
            }
        };
        var readAhead = core.readingAhead(handler);
        Record.play(Path.of(arguments[0]), () -> {
            readAhead.flush();
            return core.sequence();
        }, READS_AHEAD && !Boolean.getBoolean("oneByOne") ? readAhead : handler);
        readAhead.flush();
        send(recorder.cut());
        report("with the core");
        if (PACED) {
            System.out.printf("seconds from a batch's last record to its commit: worst %.1f, last %.1f; every tenth:", java.util.Collections.max(LAGS), LAGS.get(LAGS.size() - 1));
            java.util.stream.IntStream.range(0, 10).forEach(tenth -> System.out.printf(" %.1f", LAGS.get(tenth * LAGS.size() / 10)));
            System.out.println();
        }
        if (Boolean.getBoolean("reconcile")) {
            System.out.println(new Reconciliation(new HistoryReader(DATABASE.connectToRead(), 1), core).differences().size() + " differences");
        }
        for (int round = 1; round <= repeats; round++) {
            long records = sent - KEPT.get(0).after();
            long nanos = round * (core.timeNanos() - KEPT.get(0).timeNanos() + 1_000_000_000);
            for (Batch batch : KEPT) {
                send(copy(batch, batch.after() + records, records, nanos, round * (1L << 24)));
            }
            report("again " + round);
        }
    }

    private static Batch copy(Batch batch, long after, long records, long nanos, long refs) {
        Batch copy = new Batch(after);
        copy.extendThrough(batch.through() + records, batch.timeNanos() + nanos);
        setFinalVersion(copy, 6);
        batch.tables().forEach((table, from) -> {
            List<String> columns = table.columns();
            int ref = columns.indexOf("order_ref"), execution = columns.indexOf("execution_id"), tag = columns.indexOf("tag"), event = columns.indexOf("event");
            for (int row = 0; (records == 0 || ref > 0) && row < from.count(); row++) {
                Rows to = copy.row(table, from.number(row, 0) + records, from.number(row, 1) + nanos);
                for (int column = 2; column < from.width(); column++) {
                    String text = TAGS && column == tag && from.text(row, event).equals("Accepted")
                            ? "t" + (RANDOM.nextLong() >>> 1) : from.text(row, column);
                    long number = from.number(row, column);
                    if (text != null) {
                        to.add(text);
                    } else {
                        to.add(number + (column == ref && number != 0 ? refs : column == execution ? records : 0));
                    }
                }
            }
        });
        return copy;
    }

    static void setFinalVersion(Batch batch, int version) {
        try {
            var field = Batch.class.getDeclaredField("finalVersion");
            field.setAccessible(true);
            field.set(batch, version);
        } catch (ReflectiveOperationException earlierBuild) {
            // It has one layout.
        }
    }

    private static void send(Batch batch) {
        if (Boolean.getBoolean("plain")) {
            setFinalVersion(batch, 5);
        }
        sent = batch.through();
        rows += batch.rowCount();
        fills += batch.tables().containsKey(Table.FILLS) ? batch.tables().get(Table.FILLS).count() : 0;
        WAITING.add(batch);
        WAITING_ROWS.addAndGet(batch.rowCount());
        while (WAITING_ROWS.get() >= MOST_WAITING_ROWS) {
            java.util.concurrent.locks.LockSupport.parkNanos(1_000_000);
        }
    }

    private static void write() {
        try (HistoryWriter writer = new HistoryWriter(DATABASE, 1)) {
            while (true) {
                Batch batch = WAITING.take();
                if (!writer.append(batch)) {
                    throw new IllegalStateException("refused");
                }
                if (ahead != null) {
                    LAGS.add((System.nanoTime() - ahead - batch.timeNanos()) / 1e9);
                }
                if (READS_AHEAD && !keeps) {
                    Batch.class.getMethod("release").invoke(batch);
                }
                WAITING_ROWS.addAndGet(-batch.rowCount());
                written = batch.through();
            }
        } catch (Exception e) {
            e.printStackTrace();
            System.exit(1);
        }
    }

    private static void report(String title) {
        try {
            while (written < sent) {
                Thread.sleep(1);
            }
            long[] now = {System.nanoTime(), sent, rows, fills, 0, 0, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), 0, 0};
            for (Thread thread : Thread.getAllStackTraces().keySet()) {
                now[7] += thread.getName().startsWith("database") ? ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()) : 0;
            }
            for (String process : (server + " " + Files.readString(Path.of("/proc", server, "task", server, "children"))).trim().split(" ")) {
                try {
                    String[] stat = Files.readString(Path.of("/proc", process, "stat")).split(" ");
                    for (int field = 13; field < 17; field++) {
                        now[8] += Long.parseLong(stat[field]) * 10_000_000;
                    }
                } catch (java.io.IOException ended) {
                    // Its time is now its parent's.
                }
            }
            try (Sql sql = DATABASE.connectToRead()) {
                sql.forEach("select pg_database_size('postgres'), pg_current_wal_lsn() - '0/0'", row -> {
                    now[4] = row.getLong(1);
                    now[5] = row.getLong(2);
                });
            }
            if (title != null) {
                double records = now[1] - mark[1];
                System.out.printf("%s: %.0f records/s to %.1f M rows; a record: %.2f rows, %.2f fills, %.0f B, WAL %.0f B; us: core %.2f, writer %.2f, server %.2f%n",
                        title, records * 1e9 / (now[0] - mark[0]), rows / 1e6, (now[2] - mark[2]) / records, (now[3] - mark[3]) / records, (now[4] - mark[4]) / records,
                        (now[5] - mark[5]) / records, (now[6] - mark[6]) / records / 1e3, (now[7] - mark[7]) / records / 1e3, (now[8] - mark[8]) / records / 1e3);
            }
            now[0] = System.nanoTime();
            mark = now;
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }
}

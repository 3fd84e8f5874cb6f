package meridian.history.rows;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import meridian.core.Core;
import meridian.harness.core.Record;
import meridian.history.sql.HistoryWriter;
import meridian.history.sql.PackedLayout;
import meridian.history.sql.Sql;

/**
 * Two writers race to write a tape, each in a process, while they, the server and its single processes are killed with SIGKILL at random.
 * Every second fault waits for a moment at which parts have committed and their batch has not. The first tenth is written in the layout of
 * 0.5.0. A reader holds each snapshot that it takes against sums that were made from the tape. Arguments: the tape, the data directory, a seed.
 */
public final class Kills {
    private static final int MOST_RECORDS = 20_000_000;
    private static final long[][] SUMS = new long[4][];
    private static final AtomicLong CHECKS = new AtomicLong();
    private static final java.util.Set<String> NOTED = java.util.concurrent.ConcurrentHashMap.newKeySet();
    private static volatile long reached;
    private static String[] arguments;

    public static void main(String[] given) throws Exception {
        arguments = given;
        if (given[1].equals("write")) {
            write(Long.parseLong(given[2]), Long.parseLong(given[3]));
            return;
        }
        long last = addUp();
        SplittableRandom random = new SplittableRandom(Long.parseLong(given[2]));
        Thread reader = new Thread(() -> {
            while (true) {
                check(60_000);
            }
        });
        reader.setDaemon(true);
        reader.start();
        Process[] writers = {writer(random, last), writer(random, last)};
        Map<String, Integer> faults = new TreeMap<>();
        int unfinished = 0;
        for (int round = 0; reached < last; round++) {
            for (long from = reached, began = System.nanoTime(); reached == from && reached < last; Thread.sleep(10)) {
                if (System.nanoTime() - began > 300e9) {
                    fail("no progress after " + from);
                }
            }
            Thread.sleep(random.nextInt(300));
            for (int tries = 0; round % 2 == 0 && tries < 200 && number("select count(*) from unfinished_parts") == 0; tries++) {
                Thread.sleep(2);
            }
            String fault = List.of("both writers", "a writer", "server", "a server process", "a connection", "a connection").get(random.nextInt(6));
            switch (fault) {
                case "both writers", "a writer" -> {
                    for (int index = fault.equals("a writer") ? 1 : 0; index < 2; index++) {
                        writers[index].destroyForcibly().waitFor();
                    }
                    unfinished += number("select count(*) from unfinished_parts") > 0 ? 1 : 0;
                    for (int index = 0; index < 2; index++) {
                        writers[index] = writers[index].isAlive() ? writers[index] : writer(random, last);
                    }
                }
                case "server" -> {
                    ProcessHandle server = ProcessHandle.of(Long.parseLong(Files.readAllLines(Path.of(given[1], "postmaster.pid")).get(0))).orElseThrow();
                    shell("kill -STOP " + server.pid());
                    server.children().forEach(ProcessHandle::destroyForcibly);
                    server.destroyForcibly();
                    shell("cd " + given[1] + "; sleep 1; rm postmaster.pid; setpriv --reuid=nobody --regid=nogroup --clear-groups pg_ctl -D . -l ../log -t 300 -o \"-k '' --shared_buffers=2GB\" start");
                }
                default -> {
                    long pid = number("select pid from pg_stat_activity where backend_xid is not null and backend_type = 'client backend' order by random() limit 1");
                    if (pid <= 0) {
                        continue;
                    }
                    shell((fault.equals("a connection") ? "kill -TERM " : "kill -KILL ") + pid);
                }
            }
            note("killed " + fault + " after " + reached);
            faults.merge(fault, 1, Integer::sum);
        }
        while (!check(last)) {
            Thread.sleep(100);
        }
        System.out.println("PASSED: " + last + " records, " + number("select count(*) from order_event_rows") + " events as rows, " + number("select count(*) from order_packs")
                + " packs, " + CHECKS + " snapshots checked; killed: " + faults + "; " + unfinished + " kills of writers left parts behind");
        ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
    }

    private static long addUp() throws Exception {
        java.util.Arrays.setAll(SUMS, index -> new long[MOST_RECORDS]);
        RecordOutput output = new RecordOutput();
        Core core = new Core(output);
        Recorder recorder = new Recorder(core, output, 0);
        Record.play(Path.of(arguments[0]), core::sequence, (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
            recorder.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            Batch batch = recorder.cut();
            for (int index = 0; index < 2; index++) {
                Table table = index == 0 ? Table.ORDER_EVENTS : Table.FILLS;
                Rows rows = batch.tables().get(table);
                SUMS[2 * index][(int) sequence] = SUMS[2 * index][(int) sequence - 1] + (rows == null ? 0 : rows.count());
                SUMS[2 * index + 1][(int) sequence] = SUMS[2 * index + 1][(int) sequence - 1];
                for (int row = 0; rows != null && row < rows.count(); row++) {
                    SUMS[2 * index + 1][(int) sequence] += sequence * (rows.number(row, table.columns().indexOf("session_id")) % 97) + timeNanos % 1_000_003
                            + rows.number(row, table.columns().indexOf("order_ref")) % 1_000_003 + rows.number(row, table.columns().indexOf("quantity")) % 1_000_003;
                }
            }
        });
        return core.sequence();
    }

    /** The rows of the newest records, and any beyond them. */
    private static boolean check(long records) {
        try (Sql sql = Write.DATABASE.connectToRead()) {
            List<Long> progress = sql.list("select sequence from progress", row -> row.getLong(1));
            int through = progress.isEmpty() ? 0 : progress.get(0).intValue();
            int after = (int) Math.max(0, through - records);
            String events = records < through && PackedLayout.isOf(sql) ? "keyed_order_events where pack_through > " + after + " and" : "order_events where";
            for (int index = 0; index < 2; index++) {
                List<Long> found = sql.list("select count(*), sum(sequence * (session_id % 97) + time_nanos % 1000003 + order_ref % 1000003 + quantity % 1000003) from "
                        + (index == 0 ? events : "fills where") + " sequence > " + after, row -> List.of(row.getLong(1), row.getLong(2))).get(0);
                List<Long> right = List.of(SUMS[2 * index][through] - SUMS[2 * index][after], SUMS[2 * index + 1][through] - SUMS[2 * index + 1][after]);
                if (!found.equals(right) || through < reached && records < through) {
                    fail("at " + through + ", after " + reached + ", " + (index == 0 ? "events " : "fills ") + found + " should be " + right);
                }
            }
            reached = through;
            CHECKS.incrementAndGet();
            sql.commit();
            Thread.sleep(30);
            return true;
        } catch (SQLException | InterruptedException e) {
            note("reader: " + e.getMessage());
            java.util.concurrent.locks.LockSupport.parkNanos(50_000_000);
            return false;
        }
    }

    /** Batches end at other records each time. It begins again whenever the other writer has got ahead. */
    private static void write(long seed, long last) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        HistoryWriter writer = new HistoryWriter(Write.DATABASE, 1);
        RecordOutput output = new RecordOutput();
        Core core = new Core(output);
        Batch opening = StateRows.opening(core);
        retrying(() -> writer.append(opening));
        long[] ends = {0};
        Recorder[] recorder = {null};
        Record.play(Path.of(arguments[0]), core::sequence, (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
            if (recorder[0] == null) {
                long after = retrying(writer::progress).orElseThrow().sequence();
                recorder[0] = new Recorder(core, output, after);
                ends[0] = after + random.nextInt(1, 30_000);
            }
            recorder[0].onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            if (sequence == Math.min(last, ends[0])) {
                Batch batch = recorder[0].cut();
                Write.setFinalVersion(batch, sequence < last / 10 ? 5 : 6);
                ends[0] += random.nextInt(1, 30_000);
                if (!retrying(() -> writer.append(batch))) {
                    while (retrying(writer::progress).orElseThrow().sequence() < sequence) {
                        note("lost " + batch.after() + " to " + sequence);
                        java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
                    }
                    recorder[0] = null;
                }
            }
        });
    }

    private static <T> T retrying(meridian.history.sql.SqlCall<T> work) {
        while (true) {
            try {
                return work.call();
            } catch (SQLException e) {
                note("writer: " + e.getMessage());
                java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
            }
        }
    }

    private static Process writer(SplittableRandom random, long last) throws Exception {
        List<String> command = new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Kills.class.getName(), arguments[0], "write", "" + random.nextLong(), "" + last));
        return new ProcessBuilder(command).inheritIO().start();
    }

    private static long number(String select) {
        try (Sql sql = Write.DATABASE.connectToMaintain()) {
            return sql.list(select, row -> row.getLong(1)).stream().findFirst().orElse(-1L);
        } catch (SQLException e) {
            return -1;
        }
    }

    private static void shell(String command) throws Exception {
        new ProcessBuilder("bash", "-c", command).redirectOutput(ProcessBuilder.Redirect.DISCARD).redirectError(ProcessBuilder.Redirect.INHERIT).start().waitFor();
    }

    private static void note(String text) {
        if (Boolean.getBoolean("verbose") && NOTED.add(text)) {
            System.out.println(ProcessHandle.current().pid() + " " + text);
        }
    }

    private static void fail(String why) {
        System.out.println("FAILED: " + why);
        ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
        System.exit(1);
    }
}

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Responses that a session which was away was told are gone. That is true only if no front end serves them afterwards, and if they
 * come from records that no surviving snapshot can replay. The model must still predict them, so it is told from the driver's copy
 * of the stream where that session's unseen requests, logins and logouts were.
 */
final class Losses {
    private static final int SEGMENT_HEADER = 24, BLOCK_HEADER = 52, RECORD_HEADER = 7, REQUEST = 0, LOGIN = 1, LOGOUT = 2, SHED = 5;

    /** What is known of a record without its responses, in the form of the response that would have shown it. */
    record Input(int session, byte[] response) { }

    /** By sequence number. */
    final NavigableMap<Long, Input> unseen = new TreeMap<>();

    private final Checker checker;
    private final Tape tape;
    private final Path stream;
    private final List<Long> refusals = new ArrayList<>();
    /** By session and response number: the first refusal that covered it. */
    private final Map<Integer, NavigableMap<Long, Long>> holes = new HashMap<>();

    Losses(Checker checker, Path directory) {
        this.checker = checker;
        tape = checker.tape;
        stream = directory.resolve("stream");
    }

    void read(long entry) { refusals.add(entry); }

    /** Whether a refusal is judged here. Any other is `turned-away`. */
    boolean mayBeTrue(int session, long time) { return checker.market.sleeps(session) && lastUnrepeatable(time) > 0; }

    private long lastUnrepeatable(long time) {
        return checker.timing.of("unrepeatable").stream().filter(window -> window.from() <= time).mapToLong(window -> Long.parseLong(window.label())).max().orElse(0);
    }

    boolean covers(int session, long number) { return holes.containsKey(session) && holes.get(session).containsKey(number); }

    void check() {
        for (long refusal : refusals) if (mayBeTrue(tape.who(refusal), tape.time(refusal))) findHole(refusal);
        if (holes.isEmpty()) return;
        Map<Long, Input> inputs = readStream();
        holes.forEach((session, numbers) -> findUnseen(session, numbers, inputs));
    }

    private void findHole(long refusal) {
        int session = tape.who(refusal);
        long asked = Bytes.view(tape.bytes(refusal)).getLong(), oldest = tape.number(refusal), served = 0;
        for (long number = oldest - 1; number >= asked; number--) {
            if (history(session).get(number) != 0) served = number;
            else holes.computeIfAbsent(session, key -> new TreeMap<>()).putIfAbsent(number, refusal);
        }
        if (oldest <= asked) checker.findings.broken("false-gone", describe(refusal));
        if (served != 0) checker.findings.broken("false-gone", describe(refusal) + ", and was sent " + served + " " + checker.timing.where(tape.time(history(session).get(served))));
    }

    private Tape.Numbered history(int session) { return checker.sessions.all[session].history; }

    private String describe(long refusal) {
        return "session " + tape.who(refusal) + " asked for " + Bytes.view(tape.bytes(refusal)).getLong() + " " + checker.timing.where(tape.time(refusal))
                + ", was told that the oldest is " + tape.number(refusal);
    }

    /** The model says which record a lost response came from. */
    void onPredicted(int session, long number, byte[] response) {
        long refusal = holes.get(session).get(number), last = lastUnrepeatable(tape.time(refusal));
        if (Bytes.i64(response, 0) > last)
            checker.findings.broken("false-gone", describe(refusal) + ", but " + number + " is of record " + Bytes.i64(response, 0) + ", and a snapshot of " + last + " survived");
        if (Bytes.template(response) == Bytes.FILLED) checker.executions.sawFill(response);
        checker.findings.count("responses that were gone", 1);
    }

    /** An input is unseen if no response shows it, and it lies between the two responses that border on a hole. */
    private void findUnseen(int session, NavigableMap<Long, Long> numbers, Map<Long, Input> inputs) {
        Tape.Numbered history = history(session);
        Set<List<Long>> shown = new HashSet<>();
        NavigableMap<Long, Long> spans = new TreeMap<>();
        long before = 0;
        for (long number = 1; number <= history.last; number++) {
            if (history.get(number) == 0) continue;
            byte[] response = tape.bytes(history.get(number));
            if (numbers.containsKey(number - 1)) spans.put(before, Bytes.i64(response, 0));
            before = Bytes.i64(response, 0);
            shown.add(identity(response));
        }
        inputs.forEach((sequence, input) -> {
            Map.Entry<Long, Long> span = spans.floorEntry(sequence);
            if (input.session == session && span != null && sequence <= span.getValue() && !shown.contains(identity(input.response))) unseen.put(sequence, input);
        });
    }

    private static List<Long> identity(byte[] response) {
        return List.of(Bytes.i64(response, 0), Bytes.i64(response, 16), Bytes.i64(response, 16) == 0 ? Bytes.template(response) : 0L);
    }

    /** By docs/formats.md. A file that was reused has stale bytes after its last block. */
    private Map<Long, Input> readStream() {
        Map<Long, Input> inputs = new HashMap<>();
        try (Stream<Path> files = Files.list(stream)) {
            for (Path path : files.toList()) {
                ByteBuffer file = Bytes.view(Files.readAllBytes(path));
                for (int block = SEGMENT_HEADER; isBlock(file, block); block += file.getInt(block)) {
                    long sequence = file.getLong(block + 24), end = sequence + file.getInt(block + 48);
                    for (int at = block + BLOCK_HEADER; sequence < end; sequence++, at += RECORD_HEADER + file.getChar(at))
                        if (file.get(at + 2) <= LOGOUT && holes.containsKey(file.getInt(at + 3)))
                            inputs.put(sequence, new Input(file.getInt(at + 3), standIn(file, at, sequence, file.getLong(block + 32))));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return inputs;
    }

    private static boolean isBlock(ByteBuffer file, int at) {
        if (at + BLOCK_HEADER > file.limit() || file.getInt(at) < BLOCK_HEADER || file.getInt(at) > file.limit() - at) return false;
        CRC32C sum = new CRC32C();
        sum.update(file.array(), at + 8, file.getInt(at) - 8);
        return (int) sum.getValue() == file.getInt(at + 4);
    }

    private static byte[] standIn(ByteBuffer file, int record, long sequence, long time) {
        int kind = file.get(record + 2), payload = record + RECORD_HEADER;
        int template = kind == LOGIN ? Bytes.LOGGED_IN : kind == LOGOUT ? Bytes.LOGGED_OUT : file.getShort(payload + 2) == SHED ? Bytes.REJECTED : Bytes.ACCEPTED;
        ByteBuffer response = Bytes.message(template, 48).putLong(sequence).putLong(time).putLong(kind == REQUEST ? file.getLong(payload + 8) : 0);
        return (template == Bytes.REJECTED ? response.put((byte) Bytes.OVERLOADED) : response).array();
    }
}

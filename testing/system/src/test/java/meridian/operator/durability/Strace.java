package meridian.operator.durability;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One trace of the writes, fsyncs and changes of name that a process and all its descendants make. A thread is stopped while
 * strace notes that its call begins or has ended. So if one call's end caused another to begin, in whichever process, the
 * trace has them in that order, and no clock is involved.
 */
final class Strace {
    private static final String CALLS =
            "/^(write|writev|pwrite64|sendto|sendmsg|fsync|fdatasync|ftruncate|(rename|link|unlink)(at2?)?)$";
    private static final String UNFINISHED = " <unfinished ...>";
    private static final Pattern BEGINNING = Pattern.compile(
            "(\\d+) +(?:<\\.\\.\\. \\w+ resumed>|(\\w+)\\((?:\\d+<([\\\\x0-9a-f]++)>|\\d+<TCP.*?:(\\d+)->)?)");
    private static final Pattern RESULT = Pattern.compile("= (\\d+)( \\(DELAYED\\))?");

    private Strace() {}

    /** To be followed by the command. A third of each thread's fsyncs are slowed, so that the members take turns to lag. */
    static List<String> command(File strace, Path trace) {
        return List.of(
                strace.getPath(),
                "--follow-forks",
                "--seccomp-bpf",
                "--output=" + trace,
                "--decode-fds=all",
                "--strings-in-hex=all",
                "--string-limit=" + (16 << 20),
                "--signal=none",
                "--trace=" + CALLS,
                "--inject=fdatasync:delay_enter=5ms:when=1+3");
    }

    static void replay(Path trace, List<? extends SystemCall.Listener> listeners) throws IOException {
        Map<String, SystemCall> unfinishedByThread = new HashMap<>();
        try (BufferedReader lines = Files.newBufferedReader(trace, StandardCharsets.ISO_8859_1)) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                Matcher beginning = BEGINNING.matcher(line);
                if (!beginning.lookingAt()) {
                    continue; // A thread has exited.
                }
                String thread = beginning.group(1);
                boolean begins = beginning.group(2) != null;
                SystemCall call = begins ? parse(line, beginning) : unfinishedByThread.remove(thread);
                if (begins) {
                    listeners.forEach(listener -> listener.onEntry(call));
                }
                Matcher result = RESULT.matcher(line.substring(Math.max(0, line.lastIndexOf("= "))));
                if (line.endsWith(UNFINISHED)) {
                    unfinishedByThread.put(thread, call);
                } else if (result.matches()) {
                    listeners.forEach(listener -> listener.onSuccess(call, Long.parseLong(result.group(1))));
                }
            }
        }
    }

    private static SystemCall parse(String line, Matcher beginning) {
        Path file = beginning.group(3) == null || line.startsWith("(deleted)", beginning.end())
                ? null
                : Path.of(new String(bytes(line, beginning.start(3), beginning.end(3)), StandardCharsets.UTF_8));
        int localPort = beginning.group(4) == null ? 0 : Integer.parseInt(beginning.group(4));
        List<byte[]> strings = new ArrayList<>();
        for (int open = line.indexOf('"'); open >= 0; ) {
            int close = line.indexOf('"', open + 1);
            strings.add(bytes(line, open + 1, close));
            open = line.indexOf('"', close + 1);
        }
        String lastArgument =
                line.substring(line.lastIndexOf(',') + 1).stripLeading().split("\\D", 2)[0];
        long lastNumber = line.indexOf(',') < 0 || lastArgument.isEmpty() ? 0 : Long.parseLong(lastArgument);
        return new SystemCall(beginning.group(2), file, localPort, strings, lastNumber);
    }

    /** Each is a backslash, an x and two digits. */
    private static byte[] bytes(String line, int from, int to) {
        byte[] bytes = new byte[(to - from) / 4];
        for (int i = 0, at = from + 2; i < bytes.length; i++, at += 4) {
            bytes[i] = (byte) HexFormat.fromHexDigits(line, at, at + 2);
        }
        return bytes;
    }
}

package meridian.operator.venue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.operator.OperatorException;
import meridian.platform.config.TextFile;
import meridian.protocol.Credential;

/** The passwords of the sessions that the command line may use, in a file that only its owner can read. */
public record Passwords(Path file) {
    public static final int FIRST_OPERATOR = 1;

    /** Quotes around a password, or a comment after it. */
    private static final String DECORATIONS = "\".*\"|'.*'|.*\\s#.*";

    /** Too long for a login. */
    private static final Pattern DECORATED = Pattern.compile("(?=.{11})(" + DECORATIONS + ")");

    /** Short enough to be a password as it stands, so only the venue can tell. */
    private static final Pattern PERHAPS_DECORATED = Pattern.compile(DECORATIONS);

    private static final String REQUESTED = "# requested: ";
    private static final String REFUSED = "# refused: ";
    private static final Pattern LINE = Pattern.compile("|#.*|(?<session>\\d+)\\h*=\\h*(?<password>.*)");

    public static Passwords beside(Path clusterFile) {
        return new Passwords(clusterFile.resolveSibling("passwords"));
    }

    /** Commands lock parts of it. It stays empty. */
    public Path turnsFile() {
        return file.resolveSibling("." + file.getFileName() + ".lock");
    }

    public String of(int sessionId) {
        return find(sessionId)
                .orElseThrow(() -> new OperatorException("no password for session " + sessionId + "; add a line '"
                        + sessionId + "=PASSWORD' to " + file));
    }

    public Optional<String> find(int sessionId) {
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        Optional<String> password = Optional.empty();
        int lineNumber = 0;
        List<String> lines = lines();
        for (int index = 0; index < lines.size(); index++) {
            Matcher line = LINE.matcher(lines.get(index));
            if (!line.matches()) {
                throw new OperatorException(file + ", line " + (index + 1) + " is not of the form SESSION=PASSWORD");
            }
            if (Integer.toString(sessionId).equals(line.group("session"))) {
                password = Optional.of(line.group("password"));
                lineNumber = index + 1;
            }
        }
        if (DECORATED.matcher(password.orElse("")).matches()) {
            throw new OperatorException(
                    file + ", line " + lineNumber + ": leave out the quotes, and put a comment on a line of its own");
        }
        try {
            password.ifPresent(Credential::requireCarriable);
        } catch (IllegalArgumentException e) {
            throw new OperatorException(file + ", line " + lineNumber + ": " + e.getMessage(), e);
        }
        return password;
    }

    /** To follow the venue's word that a password is wrong. It is empty unless the line shows a likely cause. */
    String hintFor(int sessionId) {
        return PERHAPS_DECORATED.matcher(find(sessionId).orElse("")).matches()
                ? ". In " + file + ", quotes around a password or a comment after it count as a part of it"
                : "";
    }

    /** No password has a no-break space, so that is a blank like any other. */
    private List<String> lines() {
        try {
            return TextFile.read(file)
                    .lines()
                    .map(line -> line.replaceAll("^\\h+|\\h+$", "").strip())
                    .toList();
        } catch (IOException e) {
            throw new OperatorException(e.getMessage(), e);
        }
    }

    /** The last line for a session counts. */
    public void put(int sessionId, String password) {
        append(sessionId + "=" + password);
    }

    /** As a comment, to be found if the outcome of a change is lost. */
    public void notePending(int sessionId, String password) {
        append(REQUESTED + sessionId + "=" + password);
    }

    void noteRefused(int sessionId, String password) {
        append(REFUSED + sessionId + "=" + password);
    }

    /** Those that have been requested since the session's last line, and whose outcome nobody has heard. */
    List<String> pending(int sessionId) {
        List<String> pending = new ArrayList<>();
        String key = sessionId + "=";
        for (String line : Files.exists(file) ? lines() : List.<String>of()) {
            String password = line.substring(line.indexOf('=') + 1).strip();
            if (line.startsWith(REQUESTED + key)) {
                pending.add(password);
            } else if (line.startsWith(REFUSED + key)) {
                pending.remove(password);
            } else if (line.replaceAll("\\h", "").startsWith(key)) {
                pending.clear();
            }
        }
        return pending;
    }

    private void append(String line) {
        try {
            if (!Files.exists(file)) {
                Files.createFile(
                        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            }
            byte[] before = Files.readAllBytes(file);
            String start = before.length == 0 || before[before.length - 1] == '\n' ? "" : "\n";
            Files.writeString(file, start + line + "\n", StandardOpenOption.APPEND, StandardOpenOption.SYNC);
        } catch (IOException e) {
            throw new OperatorException("cannot write " + file + ": " + e, e);
        }
    }
}

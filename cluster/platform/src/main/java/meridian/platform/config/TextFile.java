package meridian.platform.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the files that people edit. They are UTF-8, with or without the byte-order mark that some editors add. */
public final class TextFile {
    private static final Pattern LOOKALIKE = Pattern.compile("[\\p{Z}\\p{Cf}\\p{Pi}\\p{Pf}\\p{Pd}&&\\P{ASCII}]");

    private TextFile() {}

    /** For a parser's complaint about this line. It names a space, quote or dash that a word processor has put there, or is empty. */
    public static String hintAt(String text, int line) {
        Matcher found = LOOKALIKE.matcher(
                text.lines().skip(Math.max(0, line - 1)).findFirst().orElse(""));
        return found.find()
                ? ". That line has a " + Character.getName(found.group().codePointAt(0))
                        + "; type it again in plain ASCII"
                : "";
    }

    /** @throws IOException with a message for the user, which names the file and the cause */
    public static String read(Path file) throws IOException {
        try {
            return Files.readString(file).replaceFirst("^\uFEFF", "");
        } catch (CharacterCodingException e) {
            throw new IOException(file + " is not in UTF-8; save it in that encoding", e);
        } catch (IOException e) {
            String cause = e instanceof FileSystemException ? e.getClass().getSimpleName() : e.getMessage();
            throw new IOException("cannot read " + file + " (" + cause + ")", e);
        }
    }
}

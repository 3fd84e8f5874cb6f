package meridian.platform.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the files that people edit. They are UTF-8, with or without the byte-order mark that some editors add. */
public final class TextFile {
    private TextFile() {}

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

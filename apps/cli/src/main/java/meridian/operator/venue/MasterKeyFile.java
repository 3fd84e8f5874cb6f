package meridian.operator.venue;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import meridian.client.keys.MasterKey;
import meridian.operator.OperatorException;
import meridian.platform.config.TextFile;

/** The file with the key from which all API secrets derive. Only its owner can read it. */
public record MasterKeyFile(Path file) {
    public static MasterKeyFile beside(Path clusterFile) {
        return new MasterKeyFile(clusterFile.resolveSibling("api-keys.master"));
    }

    public boolean exists() {
        return Files.exists(file);
    }

    /** It never replaces one, since that would end every API key. */
    public void create() {
        byte[] bytes = new byte[MasterKey.BYTES];
        new SecureRandom().nextBytes(bytes);
        try {
            Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            Files.writeString(
                    file, HexFormat.of().formatHex(bytes) + "\n", StandardOpenOption.APPEND, StandardOpenOption.SYNC);
        } catch (FileAlreadyExistsException e) {
            throw new OperatorException(file + " exists already, and every API key depends on it", e);
        } catch (IOException e) {
            throw new OperatorException("cannot write " + file + ": " + e, e);
        }
    }

    public MasterKey read() {
        if (!exists()) {
            throw new OperatorException("there is no " + file
                    + ". Copy it from a machine that has it, or make the venue's first with 'meridian api-key init'");
        }
        try {
            return new MasterKey(HexFormat.of().parseHex(TextFile.read(file).strip()));
        } catch (IOException e) {
            throw new OperatorException(e.getMessage(), e);
        } catch (IllegalArgumentException quotesTheSecret) {
            throw new OperatorException(
                    file + " must hold " + 2 * MasterKey.BYTES + " hexadecimal digits and nothing else");
        }
    }
}

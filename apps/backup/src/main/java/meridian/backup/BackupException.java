package meridian.backup;

/** Something that trying again will not mend. Its message says all that there is to say. */
public final class BackupException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public BackupException(String message) {
        super(message);
    }
}

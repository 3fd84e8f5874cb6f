package meridian.platform.config;

/** A cluster file or a key that cannot be used, so trying again is no help. The message names the fault and the fix. */
public final class ConfigException extends RuntimeException {
    /** EX_CONFIG of sysexits.h. The systemd unit does not restart a node that exits with it. */
    public static final int EXIT_STATUS = 78;

    public ConfigException(String message) {
        super(message);
    }
}

package meridian.platform.config;

/** A cluster file that cannot be used. The message names the key and the fix. */
public final class ConfigException extends RuntimeException {
    public ConfigException(String message) {
        super(message);
    }
}

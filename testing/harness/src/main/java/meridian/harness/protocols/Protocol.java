package meridian.harness.protocols;

import java.util.Locale;

public enum Protocol {
    WEBSOCKET,
    REST,
    FIX;

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** The name of one of its measurements. */
    public String figure(String name) {
        return "protocol." + label() + "." + name;
    }
}

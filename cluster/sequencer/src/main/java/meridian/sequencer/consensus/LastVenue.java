package meridian.sequencer.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.platform.Node;
import meridian.platform.disk.SharedDisk;

/** The site at which the venue last traded, so that it opens there again when all sequencers have restarted. */
final class LastVenue {
    private final Node node;
    private final Path file;
    private volatile String site;

    LastVenue(Node node) {
        this.node = node;
        file = node.config().directory().resolve("venue-site");
        try {
            site = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file, e);
        }
    }

    /** The cluster file's first site, if no other is remembered. */
    String recall() {
        return node.cluster().sites().contains(site)
                ? site
                : node.cluster().sites().get(0);
    }

    /** For the consensus thread, which does not wait for the file. */
    void remember(String trading) {
        if (!trading.equals(site)) {
            site = trading;
            node.background().execute(this::save);
        }
    }

    /** Safety does not depend on the file, so a failure stops nothing. */
    private synchronized void save() {
        try {
            SharedDisk.replace(file, site.getBytes(UTF_8));
        } catch (IOException e) {
            node.admin().event("venue_site_unsaved", 0, "a restart of all sequencers may move the venue: " + e);
        }
    }
}

package meridian.backup;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.backup.place.Place;
import meridian.stream.block.Block;

/**
 * The one history that a place holds.
 *
 * @param manifest empty if it is missing or damaged. It also counts parts of the stream that were stored just before a crash
 * @param parts by their first records, and without those of an abandoned history
 */
public record Contents(Optional<Manifest> manifest, List<Names.Part> parts) {
    public static Contents of(Place place) throws IOException {
        return of(place, Manifest.asWritten(place));
    }

    /** @param written read beforehand, so that the listing has all that it names even while the backup grows */
    public static Contents of(Place place, Optional<Manifest> written) throws IOException {
        List<Names.Part> all = Names.parts(place);
        boolean refusesCopies =
                written.filter(found -> found.sequencers().isEmpty()).isEmpty();
        Map<Names.Part, Long> abandoned = Forks.abandonedAmong(all, place, refusesCopies);
        List<Names.Part> parts =
                all.stream().filter(part -> !abandoned.containsKey(part)).toList();
        if (written.isEmpty()) {
            return new Contents(written, parts);
        }
        Manifest manifest = written.get();
        long end = lastThatStands(manifest, abandoned, place);
        for (Names.Part part : parts) {
            if (part.firstSequence() <= end + 1 && part.lastSequence() > end) {
                Optional<Block> last = StreamPart.lastBlockOf(part, place);
                manifest = last.map(manifest::through).orElse(manifest);
                end = last.map(Block::lastSequence).orElse(end);
            }
        }
        return new Contents(Optional.of(manifest), parts);
    }

    private static long lastThatStands(Manifest manifest, Map<Names.Part, Long> abandoned, Place place)
            throws IOException {
        for (Map.Entry<Names.Part, Long> lost : abandoned.entrySet()) {
            if (manifest.lastBlockIn(lost.getKey(), place).isPresent()) {
                return lost.getValue();
            }
        }
        return manifest.sequence();
    }
}

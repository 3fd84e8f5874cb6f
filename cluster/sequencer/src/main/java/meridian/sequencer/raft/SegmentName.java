package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a segment file's name says. */
record SegmentName(Path path, long firstIndex, long lastIndex) {
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");
    private static final long OPEN = Long.MAX_VALUE;

    static Path whileOpen(Path directory, long firstIndex) {
        return directory.resolve("log_inprogress_" + firstIndex);
    }

    static Path onceClosed(Path directory, long firstIndex, long lastIndex) {
        return directory.resolve("log_" + firstIndex + "-" + lastIndex);
    }

    /** Oldest first. */
    static List<SegmentName> listIn(Path directory) throws IOException {
        List<SegmentName> segments = new ArrayList<>();
        for (Path path : RaftFiles.list(directory)) {
            Matcher name = NAME.matcher(path.getFileName().toString());
            if (name.matches()) {
                long lastIndex = name.group(2) == null ? OPEN : Long.parseLong(name.group(2));
                segments.add(new SegmentName(path, Long.parseLong(name.group(1)), lastIndex));
            }
        }
        segments.sort(Comparator.comparingLong(SegmentName::firstIndex));
        return segments;
    }

    boolean isOpen() {
        return lastIndex == OPEN;
    }

    Path pathWhileOpen() {
        return whileOpen(path.getParent(), firstIndex);
    }
}

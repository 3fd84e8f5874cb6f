package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import meridian.platform.Node;

/**
 * Checks every entry before the log is opened. Keeps
 * all that can still be used, and marks the member as having lost data before it changes anything. Blocks on the disk.
 */
final class LogRepair {
    private final Node node;
    private final RaftFiles files;
    private final long checkpointIndex;
    private final Path evidence;
    private boolean lostEntries;
    private final SegmentContents reader = new SegmentContents();

    LogRepair(Node node, RaftFiles files, long checkpointIndex) {
        this.node = node;
        this.files = files;
        this.checkpointIndex = checkpointIndex;
        evidence = files.evidence(node.clock().epochNanos());
    }

    /** Returns whether entries that may have been acknowledged are gone. */
    boolean perform(long syncedIndex) throws IOException {
        long endIndex = Math.max(checkpointIndex, keepUsableSegments(syncedIndex));
        if (endIndex < syncedIndex && !lostEntries) {
            lose("ends at entry " + endIndex + ", short of what had been fsynced");
        }
        return lostEntries;
    }

    /** Returns the index of the last entry kept. */
    private long keepUsableSegments(long syncedIndex) throws IOException {
        List<SegmentName> segments = files.segments();
        List<SegmentName> kept = new ArrayList<>();
        long endIndex = checkpointIndex;
        for (int i = 0; i < segments.size(); i++) {
            SegmentName segment = segments.get(i);
            SegmentName next = i + 1 < segments.size() ? segments.get(i + 1) : null;
            ByteBuffer contents = reader.read(segment);
            SegmentScan scan = SegmentScan.of(contents);
            endIndex = segment.firstIndex() + scan.entries() - 1;
            kept.add(segment);
            if (scan.entries() > 0 && endIndex > syncedIndex) {
                files.writeAfresh(segment, contents.duplicate());
            }
            boolean whole = segment.isOpen() ? !scan.damaged() : endIndex == segment.lastIndex();
            if (whole && (next == null || next.firstIndex() == endIndex + 1)) {
                if (segment.isOpen()) {
                    keepOpen(segment, scan);
                } else if (scan.intactBytes() < contents.limit() && contents.get(scan.intactBytes()) != 0) {
                    cut(segment, scan); // The damaged zero would be read as another entry's length.
                }
            } else if (next != null && next.firstIndex() <= checkpointIndex) {
                report("is damaged after entry " + endIndex + ", which its checkpoint makes up for");
                setAside(kept);
                kept.clear();
            } else {
                lose("is damaged after entry " + endIndex);
                setAside(segments.subList(i + 1, segments.size()));
                endWith(kept, scan, endIndex);
                break;
            }
        }
        return endIndex;
    }

    private void endWith(List<SegmentName> kept, SegmentScan scanOfLast, long endIndex) throws IOException {
        SegmentName last = kept.get(kept.size() - 1);
        if (endIndex < checkpointIndex) {
            setAside(kept);
        } else {
            Files.copy(last.path(), inEvidence(last));
            keepOpen(last, scanOfLast);
        }
    }

    private static void keepOpen(SegmentName segment, SegmentScan scan) throws IOException {
        if (scan.entries() == 0) {
            Files.delete(segment.path());
            return;
        }
        cut(segment, scan);
        Files.move(segment.path(), segment.pathWhileOpen());
    }

    /** Durably, or the next power cut could mix the old tail with the new. */
    private static void cut(SegmentName segment, SegmentScan scan) throws IOException {
        try (FileChannel file = FileChannel.open(segment.path(), StandardOpenOption.WRITE)) {
            file.truncate(scan.intactBytes()).force(false);
        }
    }

    private void setAside(List<SegmentName> segments) throws IOException {
        for (SegmentName segment : segments) {
            Files.move(segment.path(), inEvidence(segment));
        }
    }

    private Path inEvidence(SegmentName segment) throws IOException {
        return Files.createDirectories(evidence).resolve(segment.path().getFileName());
    }

    private void lose(String how) throws IOException {
        files.markLost();
        lostEntries = true;
        report(how);
    }

    private void report(String how) {
        node.admin().event("damage", 0, "the Raft log " + how);
    }
}

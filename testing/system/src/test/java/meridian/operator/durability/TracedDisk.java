package meridian.operator.durability;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What one sequencer's Raft log would hold after a power cut that kept only what it had to. An fsync covers the writes and
 * names that were complete when it began, and counts only once it has ended.
 */
final class TracedDisk implements SystemCall.Listener {
    private final Path home;
    private final Map<Path, TracedFile> files = new HashMap<>();
    private final Map<SystemCall, Runnable> fsyncsUnderWay = new IdentityHashMap<>();

    TracedDisk(Path home) {
        this.home = home;
    }

    Optional<TracedFile> segmentThatKeeps(int order) {
        return segments().filter(segment -> segment.keeps(order)).findFirst();
    }

    boolean isReusedFile(Path path) {
        return files.containsKey(path) && files.get(path).isReused();
    }

    @Override
    public void onEntry(SystemCall call) {
        if (!call.isFsync() || !isOurs(call.file())) {
            return;
        }
        TracedFile file = files.get(call.file());
        if (file != null) {
            int end = file.endOfEntries();
            fsyncsUnderWay.put(call, () -> file.onSynced(end));
        } else if (isLogDirectory(call.file())) {
            List<TracedFile> named = segments().toList();
            fsyncsUnderWay.put(call, () -> segments().filter(named::contains).forEach(TracedFile::onNameSynced));
        }
    }

    @Override
    public void onSuccess(SystemCall call, long result) {
        if (fsyncsUnderWay.containsKey(call)) {
            fsyncsUnderWay.remove(call).run();
        } else if (call.name().matches("(rename|link|unlink).*")) {
            onChangeOfName(call);
        } else if (isOurs(call.file()) && !call.isFsync()) {
            TracedFile file = files.computeIfAbsent(call.file(), path -> new TracedFile());
            switch (call.name()) {
                case "write" -> file.append(call.strings().get(0), (int) result);
                case "pwrite64" ->
                    file.write((int) call.lastNumber(), call.strings().get(0), (int) result);
                case "ftruncate" -> file.truncate((int) call.lastNumber());
                default -> throw new AssertionError("this check does not know what " + call.name() + " does to a file");
            }
        }
    }

    private void onChangeOfName(SystemCall call) {
        Path from = call.path(0);
        TracedFile file = call.name().startsWith("link") ? files.get(from) : files.remove(from);
        if (file == null) {
            return;
        }
        if (!call.name().startsWith("unlink")) {
            files.put(call.path(1), file);
        } else if (isSegment(from)) {
            file.onRetired();
        }
    }

    private Stream<TracedFile> segments() {
        return files.entrySet().stream()
                .filter(named -> isSegment(named.getKey()))
                .map(Map.Entry::getValue);
    }

    private boolean isSegment(Path path) {
        return path.getFileName().toString().startsWith("log_") && isLogDirectory(path.getParent());
    }

    private boolean isLogDirectory(Path path) {
        return path.endsWith("current") && path.startsWith(home.resolve("raft"));
    }

    /** The log, and the directories in which its files wait to be used again. */
    private boolean isOurs(Path path) {
        return path != null
                && path.startsWith(home)
                && home.relativize(path).toString().startsWith("raft");
    }
}

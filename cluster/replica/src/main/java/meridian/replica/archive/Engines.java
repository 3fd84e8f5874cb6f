package meridian.replica.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.platform.disk.SharedDisk;
import meridian.replica.peer.ArchivedFiles;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The engines that read each clearing session, such as a primary and a standby, and the run of numbers that each has said that it
 * has. Forgetting a run only makes the archive keep more, but forgetting an engine that is away would make it keep less. So each engine
 * is also kept as the name of an empty file. Any thread may call, and one at a time may {@link #save}.
 */
final class Engines {
    private static final int MOST_OF_A_FIRM = 16;
    /** Stands for all beyond those, and for any that goes by another's name. It never has anything. */
    private static final int THE_REST = 0;

    private static final int MOST_FIRMS = 1 << 16;
    private static final long SAVING_INTERVAL_SECONDS = TimeUnit.HOURS.toSeconds(1);
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})-(\\p{XDigit}{1,8})-(\\d{1,18})\\.engine");

    private static final class Engine {
        final long stream;
        final int id;
        long from;
        long through;
        // Of its connection that was open last: the number of its Logon, and how far the stream had then come.
        long logon;
        long openAt;
        // Of the repeats that it has come to.
        long oldestOriginal = Long.MAX_VALUE;
        long newestRepeat;
        boolean heardLately;
        /** The venue time from which it may have been silent. */
        long heardSecond;
        /** What its file says, which is ahead so that the file seldom changes. */
        long savedSecond;

        Engine(long stream, int id) {
            this.stream = stream;
            this.id = id;
        }

        /** Returns whether another connection under this name was open at the same time. */
        boolean onVisit(long visitsLogon, long visitOpenAt) {
            boolean overlaps = visitsLogon != logon && visitsLogon <= openAt && visitOpenAt >= logon;
            if (visitOpenAt >= openAt) {
                logon = visitsLogon;
                openAt = visitOpenAt;
            }
            return overlaps;
        }

        String fileName() {
            return stream + "-" + Integer.toHexString(id) + "-" + savedSecond + ".engine";
        }
    }

    private final Path directory;
    private final Long2ObjectHashMap<List<Engine>> ofFirm = new Long2ObjectHashMap<>();
    private Set<String> files = new HashSet<>();
    private boolean changed;
    private long forgottenBeforeSecond;

    Engines(Path directory) throws IOException {
        this.directory = directory;
        if (Files.isDirectory(directory)) {
            try (Stream<Path> found = Files.list(directory)) {
                found.sorted().forEach(file -> load(file.getFileName().toString()));
            }
        }
    }

    private void load(String fileName) {
        Matcher name = NAME.matcher(fileName);
        if (name.matches()) {
            files.add(fileName);
            Engine engine = engine(Long.parseLong(name.group(1)), Integer.parseUnsignedInt(name.group(2), 16));
            engine.savedSecond = engine.heardSecond = Math.max(engine.heardSecond, Long.parseLong(name.group(3)));
        }
    }

    /** The newest word on where the run ends stands, so that a wrong one does not last. A negative end marks {@code DeliveryReport}'s other notes. */
    synchronized void note(long stream, int id, long from, long through) {
        if (!hasRoomFor(stream)) {
            return;
        }
        Engine engine = engine(stream, id);
        engine.heardLately = true;
        if (through < 0 && from > 0) {
            engine.oldestOriginal = Math.min(engine.oldestOriginal, from);
            engine.newestRepeat = Math.max(engine.newestRepeat, -through);
        } else if (through < 0) {
            boolean hasNamesake = from < 0 ? engine.onVisit(-from, -through) : -through <= engine.through;
            if (hasNamesake) {
                engine(stream, THE_REST).heardLately = true;
            }
        } else if (from >= 1 && through >= from && engine.id != THE_REST) {
            boolean joinsUp = engine.from != 0 && from - 1 <= engine.through;
            engine.from = joinsUp ? Math.min(from, engine.from) : from;
            engine.through = through;
        }
    }

    private Engine engine(long stream, int id) {
        List<Engine> engines = ofFirm.computeIfAbsent(stream, firm -> new ArrayList<>(1));
        for (Engine engine : engines) {
            if (engine.id == id) {
                return engine;
            }
        }
        if (engines.size() >= MOST_OF_A_FIRM && id != THE_REST) {
            return engine(stream, THE_REST);
        }
        engines.add(new Engine(stream, id));
        return engines.get(engines.size() - 1);
    }

    /** For another snapshotter to {@link #adopt}. One that is new is left out until {@link #review} has given it a time. */
    synchronized long[] describe(long skipped, int most) {
        return ofFirm.values().stream()
                .flatMap(List::stream)
                .filter(engine -> engine.heardSecond > 0)
                .skip(skipped)
                .limit(most)
                .flatMapToLong(engine -> LongStream.of(engine.stream, engine.id, engine.heardSecond))
                .toArray();
    }

    /** They come with no run, so more is kept and never less. What was forgotten here stays so, or two archives would remind each other for ever. */
    synchronized void adopt(long[] described) {
        for (int at = 0; at < described.length; at += ArchivedFiles.NUMBERS_OF_AN_ENGINE) {
            long stream = described[at];
            long heardSecond = described[at + 2];
            if (heardSecond >= forgottenBeforeSecond && hasRoomFor(stream)) {
                Engine engine = engine(stream, (int) described[at + 1]);
                if (engine.heardSecond == 0) {
                    engine.heardSecond = heardSecond;
                }
            }
        }
    }

    private boolean hasRoomFor(long stream) {
        return ofFirm.size() < MOST_FIRMS || ofFirm.containsKey(stream);
    }

    /** A repeat holds only its report's number, so an engine that has yet to come to one needs that report again. */
    synchronized boolean allHave(long stream, long number) {
        List<Engine> engines = ofFirm.get(stream);
        if (engines == null) {
            return false;
        }
        long neededThrough = number;
        long allThrough = Long.MAX_VALUE;
        for (int i = 0; i < engines.size(); i++) {
            Engine engine = engines.get(i);
            if (number < engine.from) {
                return false;
            }
            allThrough = Math.min(allThrough, engine.through);
            if (number >= engine.oldestOriginal) {
                neededThrough = Math.max(neededThrough, engine.newestRepeat);
            }
        }
        return neededThrough <= allThrough;
    }

    /** Nothing more is kept for those that have been silent since before this venue time. */
    synchronized void forgetSilentSince(long second) {
        forgottenBeforeSecond = Math.max(forgottenBeforeSecond, second);
        for (List<Engine> engines : ofFirm.values()) {
            changed |= engines.removeIf(engine -> !engine.heardLately && engine.heardSecond < second);
        }
        ofFirm.values().removeIf(List::isEmpty);
    }

    /**
     * Blocks on the disk. A new name is durable before the old one goes.
     *
     * @param isPresent false if that time may be long past. No engine's silence then begins
     */
    void save(long venueSecond, boolean isPresent) throws IOException {
        Set<String> wanted = review(venueSecond, isPresent);
        if (wanted == null) {
            return;
        }
        Files.createDirectories(directory);
        for (String name : wanted) {
            if (!files.contains(name)) {
                Files.write(directory.resolve(name), new byte[0]);
                files.add(name);
            }
        }
        SharedDisk.forceDirectory(directory);
        SharedDisk.forceDirectory(directory.getParent());
        for (String name : files) {
            if (!wanted.contains(name)) {
                Files.deleteIfExists(directory.resolve(name));
            }
        }
        files = wanted;
        onSaved();
    }

    /** Returns the files that there should be, or null if they are there. */
    private synchronized Set<String> review(long venueSecond, boolean isPresent) {
        List<Engine> all = ofFirm.values().stream().flatMap(List::stream).toList();
        for (Engine engine : all) {
            if (engine.heardLately) {
                engine.heardLately = !isPresent;
                engine.heardSecond = Math.max(engine.heardSecond, venueSecond);
            }
            if (engine.heardSecond > engine.savedSecond) {
                engine.savedSecond = engine.heardSecond + SAVING_INTERVAL_SECONDS;
                changed = true;
            }
        }
        return changed ? new HashSet<>(all.stream().map(Engine::fileName).toList()) : null;
    }

    private synchronized void onSaved() {
        changed = false;
    }
}

package meridian.sequencer.simulation;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.raft.LogDisk;
import meridian.sequencer.raft.LogOutline;
import meridian.sequencer.raft.RaftStorage;
import meridian.sequencer.raft.engine.LogStore.SavedVote;
import meridian.sequencer.rejoin.Position;
import meridian.simulator.Scheduler;

/** One process's use of a {@link Disk}. A round of writes takes time, and may stall, and the end of the process may tear it. */
final class SimulatedStorage implements RaftStorage {
    static final String TORN = "the process has ended in this write";

    static final int SEGMENT_ENTRIES = 4;
    private static final long STALL_STEP_NANOS = 10_000_000;

    private final Member member;
    private final Disk disk;
    private final Scheduler chance;
    private final Safety safety;
    private final Queue<Runnable> rounds = new ArrayDeque<>();
    private boolean ended;

    SimulatedStorage(Member member) {
        this.member = member;
        disk = member.disk;
        chance = member.group.chance;
        safety = member.group.safety;
    }

    @Override
    public Opened open(Position checkpoint) {
        if (!outline().continues(checkpoint) || disk.firstIndex >= disk.entries.size()) {
            disk.entries.clear();
            disk.entries.addAll(safety.committedUpTo(checkpoint.index()));
            disk.firstIndex = checkpoint.index() + 1;
        }
        return new Opened(new Log(), outline(), disk.vote, false);
    }

    private LogOutline outline() {
        LogOutline outline = new LogOutline();
        for (int index = (int) disk.firstIndex; index < disk.entries.size(); index++) {
            outline.add(disk.entries.get(index).bytesAt(index));
        }
        return outline;
    }

    @Override
    public Executor writer() {
        return round -> {
            rounds.add(round);
            chance.after(member.machine.syncNanos(), this::write);
        };
    }

    private void write() {
        if (!ended && member.machine.isDiskStalled) {
            chance.after(STALL_STEP_NANOS, this::write);
        } else if (!ended) {
            rounds.remove().run();
        }
    }

    /** The process has ended. A round that was under way leaves some of its entries, or only a part of its cut. */
    void tear() {
        ended = true;
        if (!rounds.isEmpty() && chance.oneIn(2)) {
            rounds.remove().run();
        }
    }

    @Override
    public void markLost() {
        disk.markedLost = true;
    }

    @Override
    public boolean isMarkedLost() {
        return disk.markedLost;
    }

    @Override
    public void unmarkLost() {
        disk.markedLost = false;
    }

    @Override
    public Lives savedLives() {
        return disk.lives;
    }

    @Override
    public void saveLives(Lives lives) {
        safety.onSavingLives(member, lives);
        disk.lives = lives;
    }

    /** {@link Faults} stalls the machine's disk instead. */
    @Override
    public void stall(long nanos) {}

    @Override
    public void close() {}

    private final class Log implements LogDisk {
        private final List<Logged> unforced = new ArrayList<>();
        /** A restored vote, or a peer's checkpoint, may have left the log with a later term than the vote's. */
        private final long termAtOpening = disk.entries.isEmpty()
                ? 0
                : disk.entries.get(disk.entries.size() - 1).term();

        private boolean closed;

        @Override
        public void saveVote(SavedVote vote) {
            safety.onSaving(member, vote);
            disk.vote = vote;
        }

        @Override
        public void append(long index, byte[] bytes, int offset, int length) {
            Logged entry = Logged.of(bytes, offset, length);
            safety.require(index == disk.entries.size() + unforced.size(), "an entry is written out of its place");
            safety.require(
                    entry.term() <= Math.max(disk.vote.term(), termAtOpening),
                    "a disk holds an entry of a later term than its own");
            unforced.add(entry);
        }

        @Override
        public void force(long lastIndex) throws IOException {
            disk.entries.addAll(unforced.subList(0, ended ? chance.between(0, unforced.size()) : unforced.size()));
            unforced.clear();
            failIfEnded();
        }

        @Override
        public void cutFrom(long index) throws IOException {
            if (index < disk.entries.size()) {
                safety.onCutting(member, index);
                disk.cutFrom(ended && chance.oneIn(2) ? index + chance.upTo(disk.entries.size() - index) : index);
            }
            if (index < disk.entries.size()) {
                failIfEnded();
            }
        }

        private void failIfEnded() throws IOException {
            if (ended) {
                throw new IOException(TORN);
            }
        }

        @Override
        public byte[] read(long index) throws IOException {
            if (closed || index < disk.firstIndex || index >= disk.entries.size()) {
                throw new IOException("no segment holds entry " + index);
            }
            if (index == disk.damagedIndex) {
                throw new IOException("entry " + index + " fails its checksum");
            }
            return disk.entries.get((int) index).bytesAt(index);
        }

        @Override
        public long firstIndexAfterDropping(long index) {
            return Math.min(index + 1, disk.entries.size() - 1) / SEGMENT_ENTRIES * SEGMENT_ENTRIES;
        }

        @Override
        public void dropBefore(long firstIndex) {
            if (!closed) {
                safety.require(firstIndex <= disk.checkpointIndex + 1, "entries are dropped that no checkpoint covers");
                disk.firstIndex = Math.max(disk.firstIndex, firstIndex);
            }
        }

        @Override
        public void close() {
            closed = true;
        }
    }
}

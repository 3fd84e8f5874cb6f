package meridian.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** One process's place on the {@link Fabric}. A frame that cannot get through waits, as it does in TCP. */
public final class Host {
    private final String ipAddress;
    private final List<Host> unreachable = new ArrayList<>();
    private LongSupplier latencyNanos = () -> 0;
    private final Map<Host, Long> arrivalDelayNanos = new HashMap<>();
    private LongSupplier freeBytes = () -> Long.MAX_VALUE;
    private int isolations;

    public Host(String ipAddress) {
        this.ipAddress = ipAddress;
    }

    String ipAddress() {
        return ipAddress;
    }

    /** Asked once for each frame that it sends. */
    public void setLatency(LongSupplier nanos) {
        latencyNanos = nanos;
    }

    /** What its process is told of the room on its disks. No write fails for it. */
    public void setFreeBytes(LongSupplier bytes) {
        freeBytes = bytes;
    }

    long freeBytes() {
        return freeBytes.getAsLong();
    }

    /** Returns what undoes it. Isolations may overlap. */
    public Runnable isolate() {
        isolations++;
        return () -> isolations--;
    }

    /** In this direction only. Returns what undoes it. */
    public Runnable cutWayTo(Host other) {
        unreachable.add(other);
        return () -> unreachable.remove(other);
    }

    public boolean isIsolated() {
        return isolations > 0;
    }

    public boolean reaches(Host other) {
        return this == other || (!isIsolated() && !other.isIsolated() && !unreachable.contains(other));
    }

    public boolean talksWith(Host other) {
        return reaches(other) && other.reaches(this);
    }

    /** For what the sender sends to it from now on, on top of the sender's latency. */
    public void delayArrivals(Host sender, long nanos) {
        arrivalDelayNanos.put(sender, nanos);
    }

    long arrivalDelayNanos(Host sender) {
        return arrivalDelayNanos.getOrDefault(sender, 0L);
    }

    long latencyNanos() {
        return latencyNanos.getAsLong();
    }
}

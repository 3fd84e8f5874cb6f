package meridian.operator.durability;

import java.io.ByteArrayOutputStream;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/** Judges each order at the moment when a process first begins to send it from one of some ports. */
final class Acknowledgements implements SystemCall.Listener {
    private final Set<Integer> ports;
    private final List<TracedDisk> disks;
    private final BitSet seen = new BitSet();
    private int early;
    private int reliantOnReuse;

    Acknowledgements(Set<Integer> ports, List<TracedDisk> disks) {
        this.ports = ports;
        this.disks = disks;
    }

    BitSet orders() {
        return seen;
    }

    /** How many were not yet durable on a majority. */
    int early() {
        return early;
    }

    /** How many were, but would not have been without reused segments. */
    int reliantOnReuse() {
        return reliantOnReuse;
    }

    @Override
    public void onEntry(SystemCall call) {
        if (ports.contains(call.localPort())) {
            ByteArrayOutputStream sent = new ByteArrayOutputStream();
            call.strings().forEach(sent::writeBytes);
            TracedVenue.findOrders(sent.toByteArray(), 0, sent.size(), this::onOrder);
        }
    }

    @Override
    public void onSuccess(SystemCall call, long result) {}

    private void onOrder(int order) {
        if (seen.get(order)) {
            return;
        }
        seen.set(order);
        List<TracedFile> copies = disks.stream()
                .flatMap(disk -> disk.segmentThatKeeps(order).stream())
                .toList();
        int majority = disks.size() / 2 + 1;
        if (copies.size() < majority) {
            early++;
        } else if (copies.stream().filter(copy -> !copy.isReused()).count() < majority) {
            reliantOnReuse++;
        }
    }
}

package meridian.harness.load;

import meridian.platform.NodeRole;

/**
 * Something that the sequencer stamped at one time had still not arrived at another, over two seconds later.
 *
 * @param node the replica that lacked it; null if it was a subscriber, which may use any replica of the role
 */
public record Delay(NodeRole role, String node, long stampNanos, long lackedAtNanos) {
    public long nanos() {
        return lackedAtNanos - stampNanos;
    }
}

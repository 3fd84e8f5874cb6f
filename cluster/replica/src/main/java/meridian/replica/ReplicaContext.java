package meridian.replica;

import meridian.core.Core;
import meridian.platform.Node;
import meridian.platform.net.Network;
import meridian.stream.ingress.Ingress;

/** What a replica offers its role. For the replica's thread only, except {@link #node()}. */
public interface ReplicaContext {
    Node node();

    /** Polled by the replica's thread. */
    Network network();

    /** Polled by the replica's thread. */
    Ingress ingress();

    /**
     * To be read, never changed. It runs ahead of what is certified, so an answer taken from it must be held until {@link
     * #certified()} reaches the {@code core().sequence()} at which it was read. Let a {@code DamagedStateException}
     * propagate: it fences the replica.
     */
    Core core();

    /** A majority of witnesses agrees with this replica up to here, and the role has had all output up to here. */
    long certified();

    /** Whether the replica has heard from the witnesses lately and is close behind the head of the sequence. */
    boolean current();

    History history();
}

package meridian.replica;

import java.util.function.Consumer;
import java.util.function.Function;
import meridian.core.Core;
import meridian.delivery.Outlets;
import meridian.platform.Node;
import meridian.platform.net.Network;
import meridian.stream.ingress.Ingress;

/** What a replica offers its role. For the role's thread only, except {@link #node()}. */
public interface ReplicaContext {
    Node node();

    /** Polled by the role's thread. */
    Network network();

    /** Polled by the role's thread. */
    Ingress ingress();

    /** Another, which bears with answers that take seconds. The two keep no order between them. */
    default Ingress patientIngress() {
        return ingress();
    }

    /**
     * Reads the core. {@code look} runs later, on the core's thread and between two records: it must be short, touch nothing
     * that the role may change meanwhile, and return something immutable (or null). {@code answer} gets that on the role's
     * thread once the record is certified: after all output of the records up to it, before any of a later one, and with
     * {@link #certified()} at its number. Answers come in the order asked, never before this returns, and not at all once
     * the role is closed. A look sees at least the record that was certified when it was asked for.
     */
    <T> void ask(Function<Core, T> look, Consumer<T> answer);

    /**
     * A majority of witnesses agrees with this replica up to here, and the role has had all output up to here. Outside
     * {@code onOutput} it has had none of a later record, unless it {@linkplain Role#takesUncertified takes that}.
     */
    long certified();

    /** The role has had all output up to here. Outside {@code onOutput} it has had none of a later record. */
    default long released() {
        return certified();
    }

    /** This replica's chain value at a record that has lately been released. */
    default long chainAt(long sequence) {
        return Outlets.NO_CHAIN;
    }

    /** The venue time of about the record {@link #released()}. It never goes back. */
    long venueNanos();

    /** Whether the replica has heard from the witnesses lately and is close behind the head of the sequence. */
    boolean current();

    /** Whether its own announcements are slow to come back. It may be {@link #current()} even so. See {@link Echo}. */
    default boolean seesLate() {
        return false;
    }

    /** The role has had all that was sequenced up to this long ago. Unlike {@link #current()}, it counts the way from the sequencers. */
    default long lagNanos() {
        return 0;
    }

    /** The newest record that has reached this machine. */
    default long head() {
        return 0;
    }

    /** The newest record that any risk replica has said that it has applied. */
    default long appliedByRisk() {
        return 0;
    }

    /** How far desks may take the sequence without leaving the spare witness behind, or 0 if there is no limit. */
    default long admissionLimit() {
        return 0;
    }

    /** Whether the venue has halted for want of disk, as of a moment ago. */
    default boolean disksAreFull() {
        return false;
    }

    /** For a record that this replica has applied. */
    default Outlets.Timeline timelineOf(long sequence) {
        return Outlets.Timeline.NONE;
    }

    History history();

    /** The poisoned record at which trading is halted, or 0. */
    default long haltedAt() {
        return 0;
    }
}

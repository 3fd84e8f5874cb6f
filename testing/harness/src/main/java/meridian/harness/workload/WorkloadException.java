package meridian.harness.workload;

/** A workload that breaks the contract. The message is meant for its author. */
public final class WorkloadException extends RuntimeException {
    WorkloadException(String message) {
        super(message);
    }

    static void require(boolean condition, String complaint) {
        if (!condition) {
            throw new WorkloadException(complaint);
        }
    }
}

package meridian.harness.load;

/** The clients of one load process, on its one thread. Times are on the {@link RunClock}. */
interface Load {
    /** How long a step that waits for the venue goes on once nothing arrives any more. */
    long PATIENCE_NANOS = 20_000_000_000L;

    void begin(Step step, long argument);

    /** Does what is due, and returns how long the thread may then wait on its network. */
    long doWork(long nowNanos);

    boolean hasFinishedStep(long nowNanos);

    Measurements measurements(FaultWindows faults);
}

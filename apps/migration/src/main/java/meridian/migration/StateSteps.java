package meridian.migration;

/**
 * What has changed in the core's tables since format 6: one method for each change. A table or column that no step names is
 * carried over as it is, and one that the core has gained or lost without a step stops the migration, and {@code StateStepsTest}.
 */
final class StateSteps {
    private StateSteps() {}

    static void apply(Tables state) {
        addTimelines(state);
    }

    /** The first leader after the migration begins the first one. */
    private static void addTimelines(Tables state) {
        state.add("timeline", "timelineId", "cause", "firstSequence", "startedNanos");
    }
}

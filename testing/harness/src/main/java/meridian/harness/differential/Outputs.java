package meridian.harness.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What the model and the core gave for one record. */
final class Outputs {
    /** One record can have tens of thousands. */
    private static final int MOST_LISTED = 200;

    final List<Output> ofModel = new ArrayList<>();
    final List<Output> ofCore = new ArrayList<>();

    void clear() {
        ofModel.clear();
        ofCore.clear();
    }

    /** Sorts both by stream, and describes the first pair that differs. */
    Optional<String> firstDifference() {
        ofModel.sort(Output.BY_STREAM);
        ofCore.sort(Output.BY_STREAM);
        for (int index = 0; index < Math.max(ofModel.size(), ofCore.size()); index++) {
            Output expected = index < ofModel.size() ? ofModel.get(index) : null;
            Output actual = index < ofCore.size() ? ofCore.get(index) : null;
            if (expected == null || !expected.equals(actual)) {
                return Optional.of("  model: %s%n  core:  %s".formatted(expected, actual));
            }
        }
        return Optional.empty();
    }

    @Override
    public String toString() {
        return list("model", ofModel) + list("core", ofCore);
    }

    private static String list(String whose, List<Output> outputs) {
        StringBuilder text = new StringBuilder("The %s gave %,d messages:%n".formatted(whose, outputs.size()));
        outputs.stream().limit(MOST_LISTED).forEach(output -> text.append("  %s%n".formatted(output)));
        return text + (outputs.size() > MOST_LISTED ? "  and more%n".formatted() : "");
    }
}

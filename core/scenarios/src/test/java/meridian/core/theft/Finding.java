package meridian.core.theft;

import java.util.List;

/** A broken promise, with the records that break it. Amounts are in atoms, and prices and quantities in each book's units. */
record Finding(long seed, Verdict.Breach breach, List<String> records) {
    @Override
    public String toString() {
        Scenario scenario = Scenario.of(seed);
        StringBuilder text =
                new StringBuilder("Seed %d breaks %s: %s.%n".formatted(seed, breach.promise(), breach.promise().text));
        text.append("Rules %d, %d thieves, stakes of %d, a fund of %d, %d levels quoted.%n"
                .formatted(scenario.rules(), scenario.thieves(), scenario.stake(), scenario.fund(), scenario.levels()));
        text.append("Each account's firmBps: ").append(scenario.firmBps()).append(".\n");
        scenario.listings().forEach(listing -> text.append("  ").append(listing).append('\n'));
        for (int index = 0; index < records.size(); index++) {
            text.append("%4d. %s%n".formatted(index + 1, records.get(index)));
        }
        return text.append("Then ").append(breach.detail()).append('.').toString();
    }
}

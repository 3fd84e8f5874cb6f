package meridian.harness.fault;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import meridian.harness.watch.Findings;
import meridian.harness.workload.Fault;
import meridian.operator.OperatorException;

/** A workload's faults as somebody else made them. The file has one time for each, and the earliest goes to the fault that was due first. */
record OutsideFaults(Path file, long startNanos, long endNanos) {
    /** In the order of the faults. If the file does not account for exactly these, none has landed, and the findings say why. */
    List<FaultOutcome> outcomes(List<Fault> faults, Findings findings) {
        try {
            List<Long> times = read(faults.size());
            List<Integer> byDueTime = IntStream.range(0, faults.size())
                    .boxed()
                    .sorted(Comparator.comparingDouble(
                            index -> faults.get(index).atS()))
                    .toList();
            return IntStream.range(0, faults.size())
                    .mapToObj(index -> FaultOutcome.fromOutside(faults.get(index), times.get(byDueTime.indexOf(index))))
                    .toList();
        } catch (OperatorException e) {
            findings.add(Findings.Kind.FAULT_DID_NOT_LAND, "--faults: " + e.getMessage(), 1);
            return faults.stream()
                    .map(fault -> FaultOutcome.didNotLand(fault, startNanos + Math.round(fault.atS() * 1e9)))
                    .toList();
        }
    }

    private List<Long> read(int faults) {
        List<Long> times = new ArrayList<>();
        for (List<String> words : TimesFile.read(file)) {
            String line = String.join(" ", words);
            long nanos = TimesFile.nanos(line);
            if (nanos < startNanos || nanos > endNanos) {
                throw new OperatorException(line + " is outside the phases, which ran from " + seconds(startNanos)
                        + " to " + seconds(endNanos));
            }
            times.add(nanos);
        }
        if (times.size() != faults) {
            throw new OperatorException(
                    "it has " + times.size() + " times, and the workload has " + faults + " faults");
        }
        return times.stream().sorted().toList();
    }

    static String seconds(long nanos) {
        return BigDecimal.valueOf(nanos / 1_000_000, 3).toPlainString();
    }
}

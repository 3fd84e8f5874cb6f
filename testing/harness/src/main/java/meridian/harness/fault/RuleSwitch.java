package meridian.harness.fault;

import java.util.List;
import java.util.stream.Collectors;
import meridian.reference.check.Evidence.HashReport;

/** @param hashes what the running replicas had at the switch's own number */
public record RuleSwitch(long sequence, int version, List<HashReport> hashes) {
    public long replicasAgreeing() {
        return hashes.stream().collect(Collectors.groupingBy(HashReport::hash, Collectors.counting())).values().stream()
                .max(Long::compare)
                .orElse(0L);
    }
}

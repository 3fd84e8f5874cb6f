package meridian.history;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** What is known of the right chain value at one record. A core that has that value has been right all the way there. */
sealed interface Checkpoint {
    long sequence();

    long timelineId();

    /** Empty if too little is known. */
    OptionalLong certifiedChain(int[] witnesses);

    /** @param chains by node ID. It fills as the matching replicas answer */
    record Asked(long sequence, long timelineId, Map<Integer, Long> chains) implements Checkpoint {
        @Override
        public OptionalLong certifiedChain(int[] witnesses) {
            List<Long> attested = IntStream.of(witnesses)
                    .mapToObj(chains::get)
                    .filter(Objects::nonNull)
                    .toList();
            return attested.stream()
                    .filter(chain -> Collections.frequency(attested, chain) > witnesses.length / 2)
                    .mapToLong(Long::longValue)
                    .findFirst();
        }
    }

    /** An earlier core passed it on its way to a checkpoint that was certified. */
    record Passed(long sequence, long timelineId, long chain) implements Checkpoint {
        @Override
        public OptionalLong certifiedChain(int[] witnesses) {
            return OptionalLong.of(chain);
        }
    }
}

package meridian.core.view;

/** @param sequence the number of the record that reported it */
public record FenceView(int nodeId, long firstDivergentSequence, long sequence, long timeNanos) {}

package meridian.replica.archive;

/** The records after one number and through another. */
record Span(long afterSequence, long throughSequence) {
    boolean covers(Span other) {
        return afterSequence <= other.afterSequence && throughSequence >= other.throughSequence;
    }

    /** Whether no record lies between the two. */
    boolean touches(Span other) {
        return afterSequence <= other.throughSequence && other.afterSequence <= throughSequence;
    }

    Span joinedWith(Span other) {
        return new Span(Math.min(afterSequence, other.afterSequence), Math.max(throughSequence, other.throughSequence));
    }
}

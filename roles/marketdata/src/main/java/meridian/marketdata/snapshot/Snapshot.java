package meridian.marketdata.snapshot;

import meridian.replica.serve.Answer;

/** A book as it was after the feed message with this number, ready to send. */
public record Snapshot(long number, int entries, Answer messages) {}

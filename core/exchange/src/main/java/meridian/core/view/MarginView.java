package meridian.core.view;

/** The figures of docs/rules.md sections 7 and 8, in atoms of the margin asset. */
public record MarginView(long equity, long initial, long maintenance, long free, long gross) {}

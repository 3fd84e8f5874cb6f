package meridian.core.view;

/** @param quantity the total shown */
public record LevelView(long price, long quantity) {}

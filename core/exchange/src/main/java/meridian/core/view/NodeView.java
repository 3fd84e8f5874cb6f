package meridian.core.view;

public record NodeView(int id, int incarnation, long lastAliveNanos, int oldestRules, int newestRules, boolean live) {}

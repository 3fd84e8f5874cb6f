/**
 * The gateway's socket thread. It never touches the core, and hears from the replica only through {@code VenueFeed}.
 * Start at {@code FrontDesk}.
 */
package meridian.gateway.clients;

/** Many sessions on one connection. Each has a channel, which is a link like any other. See docs/shared-connections.md. */
package meridian.platform.net.shared;

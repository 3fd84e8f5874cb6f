/** Many sessions on one thread, over a few connections. See docs/shared-connections.md. */
package meridian.client.shared;

/** A node with real threads, sockets and time. */
package meridian.platform.node;

/** One node's copy of the stream: a ring in memory, and segment files behind it. */
package meridian.stream.log;

/**
 * What a process stands on. Components see only the interfaces here and in {@code net}, so that a simulation can
 * replace threads, sockets and time.
 */
package meridian.platform;

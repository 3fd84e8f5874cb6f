/** What a run sees of its cluster from outside: status, the sequence, processor time and memory. */
package meridian.harness.watch;

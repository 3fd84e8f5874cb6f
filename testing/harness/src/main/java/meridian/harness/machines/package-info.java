/** Puts a benchmark's venue and load on a list of machines. */
package meridian.harness.machines;

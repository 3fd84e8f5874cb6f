/** One workload from start to verdict. Start at {@code Run}. */
package meridian.harness.bench;

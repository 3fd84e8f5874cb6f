/** {@code bench --core-only}: records a workload's traffic without a cluster, and times the core on it. */
package meridian.harness.core;

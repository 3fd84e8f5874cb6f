/** A workload whose faults are drawn from a seed. */
package meridian.harness.chaos;

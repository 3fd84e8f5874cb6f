/** The workload file: phases, the mix of requests, and faults. */
package meridian.harness.workload;

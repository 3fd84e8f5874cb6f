/** Holds the core against the reference model, record by record. */
package meridian.harness.differential;

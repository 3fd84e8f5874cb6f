/** A run's figures, as JSON, as text and as a page. */
package meridian.harness.report;

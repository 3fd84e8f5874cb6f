/** What the traders ask for, and when. Sending it is for {@code meridian.harness.load}. */
package meridian.harness.traffic;

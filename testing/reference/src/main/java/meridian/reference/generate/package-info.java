/** Seeded sequences, plausible or hostile, for tests that need a rich history. */
package meridian.reference.generate;

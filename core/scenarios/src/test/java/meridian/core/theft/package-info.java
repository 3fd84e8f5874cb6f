/** A guided search for ways to rob the venue. It is described in docs/theft-search.md; start at {@code Search}. */
package meridian.core.theft;

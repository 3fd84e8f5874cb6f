/** Reads what release a8213a42 stored, and changes none of it. Old records are executed by that release's own jars. */
package meridian.migration.format6;

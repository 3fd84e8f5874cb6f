/** Reading, checking and writing the cluster file. */
package meridian.platform.config;

/** How a role serves its front ends. */
package meridian.replica.serve;

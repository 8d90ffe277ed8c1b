/** Runs a campaign in this process, and returns its result. */
package org.ldfi.api;

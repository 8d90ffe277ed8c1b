/** Assigns problems and earlier findings to the services and teams that can fix them. */
package org.ldfi.report.owner;

/** The verdict and the reports of a campaign with several parts, which combine those of the parts. */
package org.ldfi.report.parts;

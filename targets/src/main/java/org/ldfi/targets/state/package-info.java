/** Finds the files that services write outside their scratch directory, and starts services without them. */
package org.ldfi.targets.state;

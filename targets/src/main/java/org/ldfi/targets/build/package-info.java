/** Identifies the build of a command or of services, so that one verdict is about one build. */
package org.ldfi.targets.build;

/**
 * How definitions, lineage and large jobs reach the workers. The leader sends only a reference with a digest. The worker
 * fetches the <em>blob</em> that it names in compressed <em>chunks</em>, from any coordinator, and verifies it. Results
 * travel compressed too.
 */
package org.ldfi.campaign.transfer;

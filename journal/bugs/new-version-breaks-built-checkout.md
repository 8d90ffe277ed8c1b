# A built checkout did not build after a change of the version

Found by the change of the version to 0.4.0.

**How it showed.** `./ldfi` failed with `package org.ldfi.campaign.proto does not exist`.

**Cause.** Each version has its own directory of generated sources, but the plugin's cache looks only at the `.proto` files.

**Fix.** The sources are generated in every build.

**Test.** `CheckoutUpgradeIT`.

**Cost.** Every build compiles the modules with generated sources again.

# The trace import omitted a callee that only a URL named

Found by an independent model tester.

**How it showed.** A client span with only `http.url` or `url.full` gave neither a service nor a TODO, so its callee got no proxy.

**Cause.** `TraceDrafter` read only the peer attributes.

**Fix.** Without them, it takes the host of an absolute URL.

**Test.** `ImportedAddressesTest.calleeThatOnlyAUrlNamesBecomesAService`.

**A regression.** Another tester found that `/logo@2x.png` was taken for credentials and a host. The path is now cut off first.

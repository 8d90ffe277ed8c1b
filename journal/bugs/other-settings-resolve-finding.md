# A campaign resolved a finding of another flow or delay

Found by an independent model tester of 0.6.0.

**How it showed.** `compare` on two flows, and a night with another `--service-delay`, called an unfixed finding `resolved`.

**Cause.** The check of coverage knew only filters, size, seed and request.

**Fix.** A carried finding keeps its `RunSettings`, and stays `unknown` under others.

**Test.** `RunSettingsTest`.

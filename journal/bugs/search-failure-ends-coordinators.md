# An exception in a search ended every coordinator

Found by a model's reading of 0.6.0.

**How it showed.** It did not in a run. Only one of the calls into a search was guarded, and the entry that fails is applied again at each start.

**Cause.** The guard was written at one call.

**Fix.** `SearchGuard` surrounds every command that uses a search. The campaign ends with the state of its replayed history or, if that fails too, with the findings that its experiments show. A failure of the archive is passed on, because it is one coordinator's own.

**Test.** `SearchGuardTest`. It also showed that a campaign which had ended without a verdict, after its largest size was published, never ended once it was resumed. A resume now withdraws that size.

**Cost.** None.

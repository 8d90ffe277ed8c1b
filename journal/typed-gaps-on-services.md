# Coverage gaps on real services

Several false passes had one cause: ldfi knew that it had guessed, and a local rule chose the pass. `CoverageGaps` now logs each guess with a kind and a subject.
The rejected options below were rejected by reasoning. No cost was measured.

| problem | chosen | rejected |
| --- | --- | --- |
| A failure that is being examined when its process stops | A pending gap, which reaches the verdict when its set passes | An ordinary gap: a cancelled duplicate would deny a correct system its pass. |
| A late call during a check through a proxy | One window without the check, if the check's executions differ in their calls | That window for every set: it doubles the windows of ordinary systems. |
| A rare failure after health checks | 29 requests under the held fault, if the delayed request made other calls | The same for every crash: a spent retry budget would be a finding. |
| A callback to the instance of the last step | That instance offers no crash or outage, and the verdict says so. | Serving the request while it is down, which no real instance does. |
| An alias | A gap, unless the value is a port or has a key such as `host` | A gap for every alias: a cluster with host names in calls would get no verdict. |

## Wrong guesses

- The search for periodic calls was expected to give a finding in a system that is wrongly declared `stateless`. It found the call, but the fault fired in none of
  132 runs, until the [baseline began with a restart](bugs/periodic-call-missed.md).
- The expected failure for a late call during a check could not be made to pass. Its call waits for the check to begin, so no run can tell it from one that the check causes.
  It stays, beside a passing test in which a timer sends the call.

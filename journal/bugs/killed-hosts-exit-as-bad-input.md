# Repeated kills of the mesh hosts gave exit code 2

An independent model tester saw it once, and a model reproduced it.

**How it showed.** `run --mesh-processes` exited as on bad input if no host stayed up.

**Cause.** An embedded campaign took every stall for a wrong target command.

**Fix.** A stall on a mesh, which has been validated, gives exit code 3.

**Test.** `MeshCommandsIT.campaignIsIncompleteIfItsHostsKeepDying`.

# A database job of each full minute kept the baseline from ending

- **Found by** a model tester's reading.
- **How it showed.** With a job every 20 s and a window of 12 s, which is the ratio of a minute to the default window, two campaigns on a correct service stayed in their baseline: one for 6 minutes
  until it was stopped, and one for its whole budget of 8.
- **Cause.** The job arrived in most windows, but the watch of the idle system knew only periods of up to one window. So the job counted as late work, and every run waited for it.
- **Fix.** That watch lasts for two windows, and for four if a command arrives.
- **Test.** None: the simulation has no TCP, and a period must exceed 11 s, so such a campaign takes minutes. The campaign above was repeated, and passed.
- **Cost.** One more window, once for each campaign in which a TCP command follows a run.

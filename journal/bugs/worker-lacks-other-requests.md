# A worker did not know the other requests of its campaign

- **Found by** a model that read the code.
- **How it showed.** With `--requests` on a cluster, a fault that breaks only another request passed.
- **Cause.** Only the client told its target about the requests.
- **Fix.** A worker's target gets them from the campaign's definition.
- **Test.** `SharedDiscoveriesIT.aWorkerSendsTheCampaignsOtherRequestsAfterAFault`.
- **Cost.** Up to 16 further requests in each phase, as in an embedded run.

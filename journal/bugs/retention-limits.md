# Refuted: retention deletes a campaign beyond either limit

An independent model tester noted that the documents could be read as requiring both limits. The code does what `Retention` defines and
`CampaignLifecycleTest` checks: each limit is a maximum. If both had to be passed, the size limit would bound nothing up to 400 campaigns, and
each snapshot holds them all. docs/guarantees.md now says "either".

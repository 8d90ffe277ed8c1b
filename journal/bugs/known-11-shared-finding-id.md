# Defects in two endpoints of one service shared an id

- **Found by** an independent model tester.
- **Symptom:** The acceptance of a call in `shop.browse` covered the same new call in `shop.checkout`.
- **Cause:** The cause had no endpoint. An accepted former id also covered every finding that had it.
- **Fix:** The [endpoint is part of the id, and a former id needs proof](../finding-ids.md). For the entry service of real services, the number of the request's step stands for it.
- **Test:** `DistinctDefectsTest.eachEndpointAndStepHasOneFindingUnderAnyNameOfItsCallers`, `UpgradedNightsTest`, `WrongAnswerTest.eachStepOfTheRequestHasItsOwnId`.
- **Cost:** Most finding ids change, and without a baseline some entries must be renewed. Each `rpc` span of a mesh has one more field.

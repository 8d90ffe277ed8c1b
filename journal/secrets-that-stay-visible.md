# What no mask or digest can hide

Two known issues on secrets have no fix. This file has the proofs, and what was built for the parts that had one.

## A digest in a fault id confirms a guess

Let two calls differ only in a short credential, as `?token=BTC` and `?token=ETH` do. Their fault ids need three properties:

1. **Distinct.** Two values give two ids. Otherwise a fault hits the wrong call.
2. **Stable.** A value has the same id on every machine and night, whichever other values occur. Replays, baselines and pins rest on that.
3. **Keyless.** The machines share nothing but the program, the services file and the stored results.

By 2, the id is a function f of the value and of inputs that are equal in all those places. By 3, a reader of the results has these inputs, and so can compute f. By 1, f(guess) equals the stored id only for the right
guess. So any naming with the three properties confirms a guess, whatever its hash, salt or encoding. A slower f does not help: n candidates cost the reader n times what ldfi pays for one call, and n is 1,000 for three digits.

| property given up | result |
| --- | --- |
| Distinct | Built, and [failed](bugs/masked-call-names-merge-calls.md): a correct system ended as `incomplete`. It remains the default wherever the value does not tell two successful calls apart. |
| Stable, by numbering the values | Not built, since it gives a wrong answer. If Monday has BTC and ETH, and Tuesday ETH and SOL, then number 1 passes from BTC to ETH, and so does its acceptance. |
| Keyless | Built: `LDFI_DIGEST_KEY`. A generated key would have to reach every worker and every later night, so it is either shared by hand or stored with the results. |

`CredentialDigestsTest.aShortTokenThatTellsCallsApartIsNotConfirmedWithoutAKey` is the expected failure.

## A service can print a secret in any form

| form | result |
| --- | --- |
| Base64, hexadecimal and escapes | [Fixed](bugs/encoded-secret-is-not-masked.md). |
| Unmasked logs after a power loss | [Fixed](bugs/service-logs-after-sigkill.md). |
| Any other function of the secret | No fix is possible; see below. |
| A secret that is written in the services file or in an attribute | No fix is possible; see below. |

**Other functions.** Take a secret s, and a text t that a diagnosis must show, such as `charged twice`. Service A prints the constant t. Service B prints g(s), where g is the reversible function that swaps s and t.
ldfi observes the same s and t from both, so it masks t for both or for neither. That holds for every t, so the only complete mask hides all that a service says. A second run with another secret would tell A from B, but ldfi cannot
issue a credential that the system accepts. `SecretsTest.valueIsMaskedAfterAnyReversibleTransformation` is the expected failure.

**Literal secrets.** `ldfi replay DIR ID` must send the original request, and has only DIR and the environment as its inputs. If the value is not in the environment, it is a function of DIR, which each reader of DIR can
compute. Taking it from the environment is what `${env.NAME}` does.

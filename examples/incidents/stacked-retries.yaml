# The application tries 4 times, and its SDK 3 times for each. The provider must get at most 4 requests.
version: 2
entry: {call: app.ask, timeout_ms: 10000}
expect:
  results: [ok, error, timeout, unavailable]
  max_attempts: {provider: 4}
scopes:
  all: {fault_kinds: [all], max_faults: 1}
services:
  app: {endpoints: {ask: {steps: [{call: sdk.send, attempts: 4, timeout_ms: 1000}]}}}
  sdk: {endpoints: {send: {steps: [{call: provider.answer, attempts: 3, timeout_ms: 100}]}}}
  provider: {endpoints: {answer: {}}}

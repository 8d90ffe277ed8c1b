# Instrumenting the code in a simulation

## The problem

Eleven ordinary tests were green over a defect. The simulation knew only the calls of `CallContext` and the objects that a traversal of captured fields found. It ignored sleeps,
clocks, threads, static fields, mocks, and each breaker or bulkhead that the traversal missed.

| option | result |
| --- | --- |
| A deeper traversal, with `Unsafe` for the JDK's fields | Rejected on paper. It finds no static field, and no object that a registry creates later. |
| Reading the handlers' bytecode, without an agent | Rejected on paper. A call that is present need not run, so it would refuse correct tests, and it cannot make a sleep virtual. |
| The thread's count of waits over a whole pass | Rejected on paper: a contended lock of a logger counts too. It is used only after a call with a real timeout. |
| A garbage collection, to see whether an executor retains a context | Rejected on paper. Mocks and fakes retain contexts too. |
| Hooks inside the JDK | Rejected on paper. `Thread.sleep` is native in JDK 17, and the hooks would need the boot class path. |
| An agent that rewrites call sites outside the JDK | Chosen. Each hook tests a thread-local variable, so other tests are unaffected. |

It replaced the code that swapped the state of live Resilience4j objects, and the code that seeded the JVM's generator under a global lock.

Work on another thread is always refused. Allowing tasks without mutable captures was considered, but such a task can still sleep, assert, or use a static field.

A read of the clock makes the evidence unstructured, since no span shows what the handler decides by it. A breaker's own measurement is exempt, because its timer span covers it.

Static fields are hooked only in the project's classes. Hooking all libraries would retransform nearly every class, and each cache of a library would end the prediction.

## Numbers

On 2 cores of a busy machine, the agent's start took 0.8 s. All 5,598 loadable classes of Guava, gRPC, Netty, Caffeine, Failsafe, Kotlin's library and Commons Collections passed the verifier with the project's hooks.
The tests of the policies, clocks and threads pass with Resilience4j 2.1 to 2.3 on JDK 17, and with 2.4 on JDK 25. The jar has 36 MB.

## What failed

- AssertJ throws the error of an inner assertion again from its own frames, so a correct `anySatisfy` failed. Only the first throw of an error is judged.
- A retransformation cleared the breakpoints of the test class, as `jdb` showed. It also missed a `Thread::sleep` that a field held already. So the agent starts with JUnit's session, and method references in static initializers are rewritten.
- The metrics of a bulkhead read its semaphore from an inner class, which first had no hook.
- The JVM shows the class of a method reference to no transformer. References to clocks get another target, and those to executors get a proxy.

## Hooks inside the JDK after all

Hooks at call sites had to guess from a method's name and operands what it would do. They missed `Clock.tick`, `Date::new`, a static `POOL::execute` and Guava's parallel streams. They
refused `ExecutorCompletionService(Runnable::run)` and mocks, which start no thread. Each was one more rule.

The first rejection of hooks in the JDK rested on a wrong guess: they need no boot class path. `JdkRewriter` defines one class with five static fields in a package of `java.base`, as JaCoCo
does. It hooks the 17 classes in which the JDK reads the time, parks or submits a task. The stack then shows whether the caller is simulated code, a logger or the JDK's own input and output. Only
`System`'s clocks, `Thread.sleep`, `Object.wait` and `Math.random` keep hooks at their call sites.

| option | result |
| --- | --- |
| A jar on the boot class path | Rejected on paper: the JVM then warns about class sharing in each build. |
| Opening `java.lang` for the bridge | Rejected on paper: reflection in other tests would start to succeed. |
| A hook at the entry of `execute` and `submit` | Rejected on paper. If Mockito's agent transforms first, it would precede the code of a mock. The hook precedes each use of the pool's own members. |
| A hook in a pool's private `push` | Rejected on paper: the queue is locked there, and the names differ between JDK 17, 21 and 25. |
| Throwing from a timed park | Rejected on paper: the thread would stay in the lock's queue. The run records the error and fails at its end. |
| A hook in `unpark`, to see a hand-over through a queue | Rejected on paper: two workers that contend for a library's lock would fail a correct test. |

Giving Mockito the virtual clock first failed `verify(mock, after(20))`, which polls without a sleep. Its verifications keep the real clock.

In three alternating runs on 3 cores of a busy machine, a `SimulationCommand` with one experiment took 0.85 to 0.99 s before and 1.05 to 1.23 s after. With 3,000 it took 1.67 to 1.75 s and 1.94 to 2.11 s.

A class of a later JDK that has none of the expected instructions fails each simulation with a message.

## What stays unseen

Input and output, reflective calls of `System`'s clocks and `Thread.sleep`, the static state of libraries, and a thread from before the run that uses no context until the test has ended.

The passes of overlapping handlers that share a mutable object can lack a fixed point under a mid-run crash; see [client-leads.md](client-leads.md).
